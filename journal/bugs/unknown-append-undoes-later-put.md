# An unknown `Append` undid its client's later put

**Fixed.** Lost data. Found by an outside tester.

**How it showed.** A delayed append ended as unknown. Its client put an entry, and the append then overwrote or trimmed that.

**Cause.** The commit was remembered under its counter alone.

**Fix.** A call's footprint includes its appends' entries, both for withdrawals and for turns: see [the decision](../one-path-for-calls.md). An unknown put of an entry is likewise finished before an append.

**Cost.** Calls on a log's entries wait for the client's appends to it, and the reverse.

**Test.** `TestAnUnknownAppendIsWithdrawnBeforeAWriteOfAnEntry`, `TestAnUnknownPutOfAnEntryIsFinishedBeforeAnAppend` and `TestAnAppendTakesTheTurnsOfItsEntries`.
