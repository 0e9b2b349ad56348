# A Redis client that was set to database 1 overwrote database 0

**Fixed.** Lost data. Found by the outside review.

**How it showed.** `redis-cli -n 1 set config staging` exited 0, and changed database 0's key. ioredis logs the refused `SELECT` and carries on too.

**Cause.** The refusal left no mark on the session.

**Fix.** [Commands on keys are refused](../refusing.md) from then until `SELECT 0`. It costs nothing.

**Test.** `TestAClientOfAnotherDatabaseTouchesNoKey`, in `internal/frontend/resp`.
