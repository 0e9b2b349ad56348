# A total was older than a finished `SnapshotPlace`

**Fixed.** Wrong answer. Found by a tester who attacked the fix that caused it, before any release.

**How it showed.** In Go, beside a watch of the place, 185 totals in a run came up to 420 ms after a snapshot with a higher one.

**Cause.** An add passes its turn on before it pins its answer. A snapshot that was catching up waited only for pinned answers, and so overtook it. A barrier then held the add.

**Fix.** The snapshot waits for the pins of every call that has had its turn. A barrier holds no answer that has been overtaken already.

**Cost.** None.

**Test.** `TestABarrierHoldsNoAnswerThatHasBeenOvertaken`. The first half is a race between goroutines, and has no test of its own.
