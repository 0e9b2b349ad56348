# With slow disks, rival updates of one object never ended

**Fixed.** Crash or hang. Found by a tester of the core.

**How it showed.** Every disk synced in 0.7 s or 1 s, and a client in each region added to one counter. No add succeeded in 40 s, though plain puts did.

**Cause.** A member took over from a sequencer that had been silent for a time that counted no sync, and stopped doubling at a second. A sequencer is silent while it syncs, so it was always outbid first.

**Fix.** That patience now includes six of the member's own syncs. It goes by the member's own disk so that one slow sequencer is still replaced at once.
It also doubles, up to five seconds, with each ballot after the second since a proposal was last chosen. A sequencer allows for a sync before it repeats a phase, too.

**Cost.** A sequencer that is silent, and not a suspect, is replaced six syncs later. With syncs of a second an add takes up to nine, so callers need a timeout to match.

**Tests.** `TestRivalUpdatesEndOnSlowDisks`, with syncs of up to 2.5 s, and on real servers `TestRivalAddsEndThoughEveryDiskIsSlow`.
