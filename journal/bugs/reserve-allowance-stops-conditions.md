# After some 250 failed conditions, a disk in its reserve stops taking many conditional deletes

**Open.** Failed calls. Found by a tester of the core.

**How it shows.** This is what remains of [an earlier bug](reserve-stops-conditional-deletes.md). Another program has filled the disks of a shard's majority into the store's reserve, and about 250 conditions have failed since.
Further ones then end as unknown, and so do conditional deletes of objects that have had an update lately, such as the release of a lock. That lasts until the reserve is whole. Plain deletes work, and no answer is wrong.

**Cause.** A failed condition is recorded on disk, so that a retry gets the same answer, and it frees nothing. Those records share an allowance of 1 MiB (`overflows` in `server/capacity.go`).
Once it is spent the server drops them. It also drops promises that carry a proposal, since it can't yet tell whether they will lead to a delete.

**Tried.** No allowance. Then 3,200 failed conditions took the cleaner's room, and even plain deletes freed no space, which is worse.

**Not tried.** Giving the allowance back as those records are cleaned away, or taking promises in and judging only the proposal that follows.

**Test.** `TestFailedConditionsInTheReserveStopNoConditionalDelete` in `internal/server`, an expected failure. It asks one server which messages it drops, and makes no client's call.
`TestTheLastOfTheReserveStopsNoConditionalDelete` does the same for the last 8 MiB of the reserve, in which all conditional deletes end as unknown.
