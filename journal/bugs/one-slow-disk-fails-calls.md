# One server with a very slow disk failed calls

**Fixed.** Failed calls. Found by a tester of the core.

**How it showed.** One server synced in 3 s or 7 s, which is under the 10 s at which it exits. Its region's puts and adds ended as unknown for as long as that lasted. At 7 s, reads of expired objects, listings and `GetPlace` failed in every region.

**Cause.** Its synced time bound fell behind, so it deferred most messages and every write (`core/node/timebound.go`). It never counted itself as slow, so it coordinated its clients' calls.
As a sequencer it repeated `Prepare` without hearing the promises, and each repeat kept the others from taking over.

**Fix.** A server *hardly hears* if its syncs take a second, and a peer's are far quicker (`core/node/slowdisk.go`). It then ranks itself behind the other members, and starts no update for an expiry.
The others rank it last for reads too, take over its ballots, and don't wait for it in a sweep. All of that is hints, so no answer depends on it. If every disk is slow, nothing changes.

**Cost.** That server's clients pay a hop to another member, often in another region.

**Test.** `TestOneVerySlowDiskFailsNoCall` in `test/faults`, with `-full`.
