# A watch showed a number after its client's add had found none

**Fixed.** Wrong answer. Found by the tester of clients.

**How it showed.** An event with `2` was waiting when another client put `closed`. An add failed as *not a number*, and the watch then gave `2`.

**Cause.** Of the verdicts, only a failed condition was noted in the client's record.

**Fix.** All three clients note the version of every verdict, and Go that of a failed step too.

**Test.** The rule "a refused add orders events", with a mutant in each client.
