# An HTTP listing whose prefix had a semicolon listed every name

**Fixed.** Wrong answer. Found by the outside review.

**How it showed.** `?prefix=room/a;b/` and `?prefix=room/100%/` listed the whole cluster.

**Cause.** `URL.Query` drops a pair that it can't parse, so the prefix was empty. A misspelt parameter did the same.

**Fix.** [A query must parse, and have only known parameters, each once](../refusing.md), which also has the cost.

**Test.** `TestAReadIsOfWhatWasAskedOrIsRefused`, in `internal/frontend/web`.
