# After a truthful `forget`, a flushed put undid a later add

**Fixed.** Lost data. Found by an outside tester, on real processes.

**How it showed.** A client puts 10, and then 100, which reaches one member and ends as unknown. That member is replaced. The client flushes the put and adds 5, which gives 15. Later a member reboots beside a destroyed one,
and the former member is started. After `forget` the object was 100, and nothing was saved.

**Cause.** `forget` merged every stray copy into a voting member by tag alone. It skipped the cutoff that the flush had raised against just that copy.

**Fix.** [The gate](../eras.md) knows whether a view will be forced. If not, a copy without a seat gets no further than its `Store` would, nor does a tag whose value can't be read. The target is a member whose disk is known to be sound, if there is one.

`recover` and a handoff had the same flaw. They can't refuse every such put, since the survivor may have missed an acknowledged one. They refuse it if the object's proposal and [its record of the flush](recover-drops-write-after-update.md), or a collection, show that the update came later.
A survivor that has the update's version and neither of those still loses it to the put.

**Cost.** `forget` may save an acknowledged write under `lost+found/` that a member has too.

**Tests.** `TestForgetBringsBackNoFlushedPut`, `TestAFlushedPutUndoesNoLaterAdd`, and `NO_CUTOFF` in `spec/eras.pml`.
