# A value that was read went back after its home was destroyed

**Fixed.** Wrong answer. Found by an outside tester.

**How it showed.** Under `--survive region`, a home was cut off and took a put within the next second. A read at home returned the new value. The home was destroyed, and after `recover` a read returned the old one.

**Cause.** Only calls that change something waited for two regions. A read ended on the home's majority, which had the unacknowledged write. So did listings, watches and snapshots.

**Fix.** No answer shows a version until two regions hold it. Each member remembers which of its versions they may not, so settled objects are still read at home. [The decision](../shown.md) has the rule, its cost, and one gap that is left.

**Tests.** `TestAValueThatWasReadOutlivesItsHome` and the rest of the simulator's `shown_test.go`, its oracle in `TestNoAcknowledgedWriteIsLostWithARegion`, and `spec/shown.pml`.

`TestOnlyWritesWaitForTheFarCopy` required a hot object's reads to stay at home, which was the bug. Its successor, `TestOnlyWritesAndTheirReadersWaitForTheFarCopy`, gives them a write's time, and holds the reads of a settled object to the old limit at every server of the home.
