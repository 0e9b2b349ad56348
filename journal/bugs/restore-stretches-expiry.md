# A stall during a restore made objects expire late

**Fixed.** Wrong answer. Found by a tester of the operator's tools.

**How it showed.** The servers were paused for 7 s during a restore, and the objects that were under way expired 7 s late.

**Cause.** The restore turned each expiry into a time to live, which counts from when the write lands.

**Fix.** Each put also carries its date by the cluster clock, [as a Redis command does](redis-date-outlived.md). The restore reads that clock while it raises the floors, and errs on the late side, by half a second and a trip.

**Cost.** A new field for clients, which older servers ignore. `--allow-lower-versions` [at first went without this](lower-versions-stretches-expiry.md).

**Test.** `TestAStallInARestoreStretchesNoExpiry`, in `test/faults`.
