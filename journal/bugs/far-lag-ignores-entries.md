# The far copy's lag read zero while a log's entries were only at home

**Fixed.** A wrong answer. Found by a tester of homes.

**How it showed.** A space that survives a zone had a thin link to its far copy, and appends of 50 KB. `theseus_far_copy_lag_seconds` fell to 0. The home was then destroyed, and about 95% of 360 acknowledged entries were gone.

**Cause.** The coordinator worked out from a transaction's steps which objects to follow. For a log that gave only the head, which is small, and got through alone. [The fix before](far-lag-ignores-rest-of-transaction.md) had the same flaw: each new kind of step needed a case.

**Fix.** The names come from the chosen commit itself (`PlaceHost.Committed`). The sequencer follows them, and so does a member that is about to answer, in case the sequencer dies. Commits that only sweep trimmed entries are left out, since the head already says that those are gone. `Receipt.Written` is deleted.

**Cost.** One more question to the far copy for each entry. Where two members take calls for one place, both ask about each commit.

**Test.** `TestTheFarCopysLagCoversALogsEntries`.
