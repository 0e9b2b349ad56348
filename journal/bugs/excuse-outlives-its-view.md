# An excuse didn't restart a catch-up, and held in views that had been retired

**Fixed.** Lost data, after a disk had gone back in time and `recover` had ended its wait. Found by a model, while `forget` was being designed.

**How it showed.** In two scenes of the simulator, a disk voted without a write or a view that it had known.

1. With five copies, R has P's acknowledgement of a write. P goes back, and pulls from the three other members. R then finishes the write at one of those, and dies before P has pulled from it. R is excused, and P votes. A quorum of three lacks the write.
2. R leaves a shard, in a handover that Q misses, and later dies with its seats in other shards. P goes back to before that handover. R is excused, and P forms a quorum with Q in the retired view.

Both scenes hide P's progress from the ledgers, as the models do. In the first, a real R would have seen that progress with the acknowledgement, and would refuse P's disk. So we know of no way to that loss on real servers, but the catch-up is meant to be safe without the ledgers.
In the second, Q has seen nothing of what P forgot, so its ledger is no help.

**Cause.** An excuse was a list of servers, which held for all shards until the process ended. It only took names off the list of members that were still awaited.

**Fix.** An excuse is for one shard, and is sent only where the view of the server that took the census names the lost server. It holds from that view on (`node/catchup.go`).
A catch-up begins again whenever the set of excused members grows (`isOutdatedBy`), as it does when a member restarts.

**Tests.** `TestAnExcuseRestartsACatchUp` and `TestAnExcuseDoesNotHoldInAnOlderView`, in `internal/lab/sim`. Both bugs are planted.
