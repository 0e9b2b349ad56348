# After a clock has gone back, updates of expiring objects wait for a dead member

**Open.** Failed calls. Found by a soak of the simulator, as what [a fix](horizon-ahead-refuses-updates.md) left.

**How it shows.** Two servers sweep while their clocks are an hour fast, and the clocks are set right. A counter is put with a minute to live, and the third server stops. Every add to it then fails, though an add to a counter with no time to live succeeds.

**Cause.** The members' `Horizon.Expired` covers the counter. A sequencer gets past that only once every member has said what it holds (`core/update/swept.go`), since the missing one may have a sweep's tombstone.

**Not tried.** A sweep could have a second phase on a majority's disks, for each object. That is the cost that sweeps exist to avoid.

**Test.** `TestAHorizonThatIsAheadRefusesNoAddBesideADeadServer`, a scene of the simulator, is expected to fail. It showed the bug with each of 100 seeds.
