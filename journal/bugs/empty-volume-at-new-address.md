# A volume that came back empty at a new address was awaited for three minutes

**Fixed.** Failed calls. Found by the outside review.

**How it showed.** In a simulation, a server announced a restart, and came back with no data and no address in common. The newcomer, which knew of no restart, took some of the old id's shards.
Those that the plan gave to its neighbours stayed short of a copy, so that the next restart of an upgrade would have stopped them.

**Cause.** Only [a successor at the same address, or one that names the old disk](known-restart-new-address.md), ended the wait. An empty volume has nothing to name.

**Fix.** Once a restart has taken 10 s, any server that has joined its region since the announcement counts as its successor (`expectedBack` in `core/node/membership.go`).

**Cost.** If a region grows while one of its servers is away for longer than that, the shards of that server are copied, as after any false alarm.

**Tests.** `TestARestartThatComesBackEmptyAtANewAddressIsNotAwaited` and `TestAnOverdueRestartEndsWhenItsRegionHasANewcomer`.
