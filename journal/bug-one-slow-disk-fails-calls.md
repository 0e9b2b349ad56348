# One server with a very slow disk fails calls

**Open.** Failed calls. Found by a tester of the core.

**How it shows.** One server syncs in 3 s or 7 s, which is under the 10 s at which it exits. Its region's puts and adds end as unknown for as long as that lasts. At 7 s, reads of expired objects, listings and `GetPlace` fail in every region. At 1.5 s nothing fails.

**Cause, by reading.** Its synced time bound falls behind, so it defers most messages and every write (`core/node/timebound.go`). It never counts itself as slow, so it coordinates its clients' writes, which stay since pings are answered.
As a sequencer it repeats `Prepare` without hearing the promises, and each repeat keeps the others from taking over.

**To try.** Count the server's own sync time when it picks a coordinator or a sequencer. Nothing has been tried yet.

**Test.** `TestOneVerySlowDiskFailsNoCall`, which is expected to fail.
