# Records of updates were never retired while background sweeps stayed behind

**Fixed.** Failed calls. Found by a tester of the core.

**How it showed.** On starved cores, records piled up for 90 s, and no tombstones seemed to be collected. In the simulator, a proposal was still there after a minute in which objects fell due faster than background work could sweep them.

**Cause.** Retiring records yielded to every sweep, without limit. An object's tombstone stays for as long as its proposal does, and both count as names.

**Fix.** Records that are ten seconds overdue no longer yield to background sweeps (`node/expirer.go`).

**Cost.** Those sweeps share the servers with up to 128 updates from each.

**Test.** `TestRecordsAreRetiredThoughSweepsStayBehind`, in the simulator.

Records still yield to a backlog of *urgent* sweeps, which watchers and reads may be waiting for. That lasts only while objects fall due faster than the servers can delete them at full speed, when names pile up whichever goes first.
The budget for names then refuses new objects, which ends the backlog. This part is by reading, and may be what the starved cores showed.
