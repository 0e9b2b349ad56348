# A restore into an empty cluster waited longer than it had to

**Fixed.** Failed calls. Found by CI.

**How it showed.** `TestABackupKeepsExpiry` measured 0.8 s against its limit of a second, and once 1.03 s on busy cores.

**Cause.** No object went late. The restore took 2.3 s, so the test's first watchers began 0.8 s after their objects' time.
Of that, 1.5 s is [the wait for the floor to pass](restore-soon-after-stop-lowers-versions.md), which stays. The collection that raises the floor then waited 0.5 s for operations in flight, and the restore asked only every 250 ms.

**Fix.** A shard that holds nothing but the floor's tombstone doesn't wait (`reconfig/tombstones.go`). Safety never depended on that wait. The restore asks as soon as the floor has passed, and then at pauses that grow from 20 ms.

**Cost.** A few more calls. A shard's very first write may meet the fence during a restore, and is then sent again.

**Test.** `TestABackupKeepsExpiry`, unchanged, now measures about 0.2 s.
