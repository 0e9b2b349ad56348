# A Go get returned an older value after its client's next put had returned

**Fixed.** Wrong answer. Found by a tester of the clients, who traced what had been seen once before.

**How it showed.** Unawaited puts and gets, in a watched place with transactions. Once in about 75,000 rounds, a get returned 40 to 100 ms after a later put. Its goroutine had been asleep at a barrier.

**Cause.** The put looked for earlier answers that wait, and noted its own under another lock. In between, a batch raised a barrier. The get of the same merged group didn't yet see the put, and waited there.
`GetMany` and transactions had the same gap. So had events, batches and `SnapshotPlace`, between their last look at the pins and their note.

**Fix.** To decide that something may leave, and to note it, are one step under the record's mutex: `noteAnswer` and `noteAnswers` for calls, and `afterPins` for readers. TypeScript and C# decide and note on one thread.

**Cost.** None that shows. A put and a get, with their server in the same process, took 60 to 68 µs of CPU before and 63 to 69 µs after, in four runs each. That includes [the room's new queue](burst-costs-owner-its-lock.md).

**Test.** `TestAnAnswerMeetsABarrierUntilItIsNoted` stops a get, a `GetMany` and a commit in that gap, and raises a barrier. No test can stop a reader there, as it takes the mutex just before.
