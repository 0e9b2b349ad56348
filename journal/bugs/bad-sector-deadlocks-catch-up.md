# After a power cut, a bad sector under an unacknowledged write stopped its whole shard

**Fixed.** Crash or hang. Found by a tester of the fixes.

**How it showed.** A write had reached one disk, where its value gave EIO, and all three servers rebooted. Every object of that shard failed for as long as the error lasted, and writing the object failed too.

**Cause.** A cycle. The other two vote only once they have [pulled from the worn disk](../old-disks.md), which [puts off that load](store-bad-sector-crash-loop.md). It gives the value up only when they vote.

**Fix.** Once the error has lasted 10 s, a catch-up is told that the value is unreadable (`loadForFetch`). It asks the other members, and otherwise [takes the tag alone](catch-up-ignores-unreadable-tag.md), so only that object fails.
The worn copy keeps the bytes and doesn't call them damaged. So it supplies them if the error passes, and doesn't end a drain before it has. There is no new message, and `spec/` is unchanged.

Two shorter ways are wrong. If the copy called the value damaged, a drain would [lose it](passing-eio-drain-loses-data.md), and the second test below shows that.
And a copy that is catching up may have forgotten the write, so its lack of it is no ground for giving it up.

**Cost.** The shard was back about 20 s after the start, in the one run with real processes. If the error never passes, the object is as in [the open bug with a flipped bit](lone-damaged-write-after-power-cut.md): it needs a write, and its older value is under `lost+found/`.
A catch-up whose own disk also refuses the older version [needed another fix](two-bad-sectors-stop-catch-up.md).

**Tests.** `TestARefusedLoneWriteStopsNoCatchUp` and `TestAValueThatWasRefusedToACatchUpIsKept`, in the simulator.
