# Read errors under one object on two disks kept a rebooted server from voting

**Fixed.** Crash or hang. Found by a tester of the fixes.

**How it showed.** In the simulator. One disk refused an object's latest version, another refused the version before, and the servers rebooted. The second never caught up. With a third such disk, the whole shard stayed down.

**Cause.** A catch-up [takes the tag alone](bug-bad-sector-deadlocks-catch-up.md) of a version that nobody can supply. It first loads its own older version, to save it under `lost+found/`, and that load was put off for as long as the error lasted.

**Fix.** Once its own disk's error has lasted 10 s, it goes on without that copy (`loadUnlessRefused`). Only that object fails. The newer version's bytes stay on their disk, and are supplied if the error passes.

**Cost.** That server saves no older version, though any other that can read one does. So the older value is lost only if no disk could read it, and it would be missed only if the newer one never finished and never becomes readable.

**Tests.** `TestRefusalsOnTwoDisksStopNoCatchUp` and `TestOneVersionRefusedOnTwoDisksStopsNoCatchUp`, in the simulator.
