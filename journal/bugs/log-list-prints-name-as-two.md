# `theseus log list` printed a name with a line end as two names

**Fixed.** Found by a tester of the commands. A loop over the listing deleted a log outside the player's prefix.

**Cause.** The new command printed names raw, as `list` [once did](list-prints-name-as-two.md).

**Fix.** It quotes them as `list` does. [Values](follow-prints-entry-as-two.md) had the same fault.

**Test.** The names under `{odd}` in `TestTransactionsAndLogsOverHTTPAndTheCommandLine`.
