# After a fast clock has raised one member's horizon, updates of expiring objects are refused

**Open.** Failed calls. Found by a soak of the simulator.

**How it shows.** In seed 1500001684 at `f7c62a19`, a fast clock raised a member's horizon past a counter's expiry, and then went back by 27 minutes. Adds to that counter are refused until the clock has caught up with the counter's expiry or the horizon, although a quorum is up.
No answer is wrong, and objects without a time to live aren't affected.

**Cause.** A member that agrees to a sweep raises `Horizon.Expired`, which is never lowered. A sequencer that has its promise must allow that the sweep has deleted any version which expires by then, so that version can have no other successor.
By the sequencer's own clock it is too early to delete it, so it refuses the update (`sweptAhead` in `core/update/sequencer.go`).

**Tried.** Nothing for the refusal itself. Before there was one, the sequencer believed the horizon, and [objects expired early](survivor-sweep-horizon.md), which is worse. The refusal was [widened later](horizon-seconds-ahead-expires-early.md).

**Built, and not kept.** A member that has promised objects to a sweep, so the promises of *any* quorum bound what has been swept. The sequencer counted late promises too, and dropped a horizon that some quorum lacked.
With that added, `spec/sweep.pml` passed without a handover, and failed if one such member was enough. But the scene still failed: within its five minutes all three members had the horizon, since every pull copies its source's.
A fix must also keep `Horizon.Expired` out of the pulls that don't replace a member's vote, and a handover would still spread it.
That wouldn't help where a majority has swept, and `TestAHorizonThatIsAheadDeletesNothingEarly` requires the refusal there.

**Designed, and not built.** With every member up, a sequencer could write the sweep off as it does [a lost proposal](lost-open-record-stops-listings.md). Each member promises from behind a fence that it has no tombstone, and ignores `Swept` while a ballot is open.
The next version then leaps over the tombstone's tag. That covers a majority's horizon too. It needs a model, an oracle that knows the leap, and new forms of the two tests that require the refusal.
With a member down the refusal would stay, for that member may have the tombstone, and a read could return it just before the add's version is stored. The check of progress is made with members down, so some seeds would still fail.

**Test.** `TestOneMembersHorizonThatIsAheadRefusesNoAdd` in the simulator, an expected failure. It is a scene, since changes to the core reshuffle the seeds.
The check of progress doesn't allow for the refusal, so a soak may meet it again.
