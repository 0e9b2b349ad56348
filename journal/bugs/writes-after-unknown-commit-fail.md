# Writes after an unknown commit failed, or crashed the application

**Fixed.** Crash. Found by an outside tester.

**How it showed.** Over 100 of 128 concurrent puts of the commit's names failed, and the client sometimes panicked.

**Cause.** Each name's next write withdrew the commit, and all changed one request at once.

**Fix.** An unknown write is one record, however many names it has. One call at a time may settle it, and the others find it settled.

**Cost.** None.

**Test.** `TestAnUnknownCommitIsWithdrawnOnceForAllItsNames`.
