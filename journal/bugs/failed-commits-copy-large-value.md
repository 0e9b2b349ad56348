# Tiny commits whose checks failed each held a copy of a large value

**Fixed.** Security. Found by an outside tester.

**How it showed.** A thousand commits of 67 bytes checked that an object of 1 MiB was absent. The server grew by 1,500 MB.

**Cause.** Each failure's receipt has a copy of the value, which is held until the proposal is chosen. The budget for updates took these for small ones.

**Fix.** Before an update starts in a sequenced place, it claims the sizes of the values that its steps read, from the budget that snapshots use. The coordinator does so, which also bounds the answers that a sequencer sends it. A token pays for what a commit reads beyond the 2 MiB that a sequencer keeps.

**Cost.** A subject's commits that depend on large values take turns, 16 MiB at a time, even if their checks pass. By arithmetic, that is 180 checks of 1 MiB a second over a round trip of 90 ms. One commit may still read 128 values together, since a transaction may check that many.

**Test.** `TestSmallTransactionsOnLargeValuesFitInMemory` and `TestATransactionIsChargedForWhatItReadsAndStores`.
