# After a fast clock had raised one member's horizon, updates of expiring objects were refused

**Fixed.** Failed calls. Found by a soak of the simulator.

**How it showed.** In seed 1500001684 at `f7c62a19`, a fast clock raised a member's horizon past a counter's expiry, and then went back by 27 minutes. Adds to that counter were refused until the clock had caught up with the counter's expiry or the horizon, although every server was up.
No answer was wrong, and objects without a time to live weren't affected.

**Cause.** A member that agrees to a sweep raises `Horizon.Expired`, which is never lowered. A sequencer that has its promise must allow that the sweep has deleted any version which expires by then, so that version can have no other successor.
By the sequencer's own clock it is too early to delete it, so it refused the update.

**Earlier.** Before there was a refusal, the sequencer believed the horizon, and [objects expired early](survivor-sweep-horizon.md), which is worse. The refusal was [widened later](horizon-seconds-ahead-expires-early.md).

**Built, and not kept.** A member that has promised objects to a sweep, so the promises of *any* quorum bound what has been swept. The sequencer counted late promises too, and dropped a horizon that some quorum lacked.
With that added, `spec/sweep.pml` passed without a handover, and failed if one such member was enough. But the scene still failed: within its five minutes all three members had the horizon, since every pull copies its source's.
A fix must also keep `Horizon.Expired` out of the pulls that don't replace a member's vote, and a handover would still spread it.
That wouldn't help where a majority has swept, and `TestAHorizonThatIsAheadDeletesNothingEarly` requires the refusal there.

**Considered.** A horizon that says in which configuration it was raised, and lapses at a later fence. That needs a new field on disk, and a list of such pairs. And a fence's number doesn't show that every member is behind it.

**Fix.** The horizon stays, and the sequencer gets past it as it does [a lost proposal](lost-open-record-stops-listings.md) (`core/update/swept.go`). It has the members run a tombstone GC. No sweep outlasts its view, and the fence keeps old messages out.
Every member then says what it holds, and how far it has agreed to sweep in the new view. Only that binds the sequencer. An earlier design had the next version leap over the tombstone's tag, which is then needless. This covers a majority's horizon too.

**Cost.** The first such update waits for the GC, under a second in the simulator. Until the clock has caught up, each new ballot of such an object asks every member, and a restart or a handover needs another GC, at most one in ten seconds.

**What is left.** While a member is down, the refusal stays until it has been replaced. If any other agreed to a sweep, that member may have the tombstone, and a read could return it just before the add's version is stored.
To rule that out, a sweep would need a second phase on a majority's disks for each object, which is the cost that sweeps exist to avoid. The simulator checks progress with members down that it doesn't always replace, so a soak may still meet this.

**Tests.** `TestOneMembersHorizonThatIsAheadRefusesNoAdd`, `TestAHorizonThatIsAheadBindsWhileItsSweepMayTakeEffect`, and `-DSWEEP` in `spec/lostrecord.pml`.
`TestAHorizonThatIsAheadDeletesNothingEarly` and `TestAHorizonThatIsAheadBySecondsDeletesNothingEarly` took the refusal as proof that the counter lived. They now require the add to succeed, as the direct successor of the live version, and with its expiry.
