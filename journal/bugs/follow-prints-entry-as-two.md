# `follow` and `log read` printed one entry as two, with a number of its writer's choice

**Fixed.** Found by a tester of the commands. A chat message with a line end forged entry 7, and a script that resumed from there skipped six real ones.

**Cause.** Values were printed raw in output that has one on each line. `watch`, `snapshot` and `get --place` did so too.

**Fix.** All of them quote a value that has a control character other than a tab or one last line end. Unlike a name, a value that only starts with a quote is left as it is, since JSON strings do. So a writer can make its own value look like another, but can't make a line.

**Cost.** A script that read values of several lines from these commands needs `--json`. A plain `get` is unchanged.

**Test.** The names under `{odd}` in `TestTransactionsAndLogsOverHTTPAndTheCommandLine`.
