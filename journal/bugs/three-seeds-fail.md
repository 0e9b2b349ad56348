# The simulator took an overwritten delete for one that was not applied

**Fixed.** Failed calls. Found by a soak of the simulator.

**How it showed.** Three seeds of 100,000 failed at `5e4d4095`. All three were mistakes of the simulator. This entry is about 1300060620, in which a delete "succeeds without a version, and has not been overwritten".
The others were [1300062840](seed-never-scrubs-old-disk.md) and [1300036228](seed-asks-joining-server.md).

**Cause.** The answer was right. The delete ran from 2.134 s to 2.535 s. A put of the same object began at 2.233 s, was synced by three members of five, and was acknowledged at 2.360 s.
So the delete takes effect just before the put. One of those three disks then went back in time, and the check found the put on only two.
For a plain object the oracle counts what such a disk had, since it casts no vote until it has caught up. For an object that gets updates, it didn't.

**Fix.** It now does. The system is unchanged, and the seed passes at that commit with the simulator's fixes alone.

**Test.** `TestAWriteStaysOverwrittenWhenADiskGoesBack`. It also requires that the check still refuses a delete which no write, an earlier write, or a write on one disk has overwritten.
