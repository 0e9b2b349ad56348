# Read errors under one object on two disks keep a rebooted server from voting

**Open.** Crash or hang. Found by a tester of the fixes.

**How it shows.** In the simulator. One disk refuses an object's latest version, another refuses the version before, and the servers reboot. The second doesn't catch up while its error lasts. With a third such disk, the whole shard stays down as long.

**Cause.** A catch-up [takes the tag alone](bug-bad-sector-deadlocks-catch-up.md) of a version that nobody can supply. It first loads its own older version, to save it under `lost+found/`, and that load is put off for as long as the error lasts.

**Tried.** Going on without that copy once the error had lasted 10 s. That [lost acknowledged values](bug-catch-up-drops-refused-value.md), and was undone. A longer limit would only make the loss rarer.

**To try.** Let the store move a value to another name without reading it. Or go on once another member has saved the same version, which helps only where the shard has a quorum anyway.

**Tests.** `TestRefusalsOnTwoDisksStopNoCatchUp` and `TestOneVersionRefusedOnTwoDisksStopsNoCatchUp`, which are expected to fail.
