# After a stall, a Go client that appended to many logs never recovered

**Fixed.** Hang. Found by a tester who attacked the fix that caused it, before any release.

**How it showed.** At 1,000 appends a second, almost no call succeeded 25 s after a stall of 3 s.

**Cause.** To [take its entries' turns](unknown-append-undoes-later-put.md), each append went through all the calls under way, under one mutex.

**Fix.** Busy entries, appends and their pins are indexed by log. A `SnapshotPlace` that must catch up still goes through them all.

**Cost.** A call on a name that ends in 19 digits keeps that index.

**Test.** `TestAnAppendDoesNoWorkForOtherLogs`.
