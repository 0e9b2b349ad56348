# Deleting objects on full servers used up their disks, and they exited and could not restart

**Fixed.** Crash. Found by the tester of the core.

**How it showed.** Puts filled three disks of 400 MB until growth was refused. 200 callers then deleted 14,000 objects with names of 1,000 bytes, on a condition or in a space with transactions. After a few thousand the rest ended unknown. With no client at all, the free space went on falling until the servers stopped.

**Cause.** Three things.

1. Such a delete adds two names for half a minute, a promise and a proposal, and each name needs room in the next checkpoint. Nothing paced them. Once no checkpoint fitted, the cleaner could free nothing.
2. The servers then dropped the proposals that would have retired those records.
3. Each attempt to retire one began with a Prepare, which counted as storing nothing, though it syncs a promise. That went on for ever.

**Fix.** [Whatever frees room needs some first](../full-servers.md#the-order-of-the-reserve). Updates that add records to a full disk take turns, and so do expiries that need an update (`node/recordpace.go`). Every promise and proposal asks the disk first, and stops while the cleaner can still work. A checkpoint that is being written no longer counts twice, and tombstones are collected eagerly while a disk is full.

**Cost.** While a disk is full, each server begins such updates at a rate that its margin allows: 75 a second in this case, 400 with short names on the smallest disk, and 27,000 on one of 16 GiB. One that would wait over 4 s, or most of its timeout, is refused as an overload. The 14,000 deletes now take two to three minutes, and leave over 100 MiB free. At first 27 of them failed, because an attempt's wait counted towards the age at which it is refused.

**Not covered.** By reading: tombstones are always taken in. So if another program leaves one server under 29 MiB while its peers have room, it still copies the tombstones of their records, and stops if those outgrow its last megabytes.

**Test.** `TestABurstOfConditionalDeletesStopsNoFullServer` in `test/security`, with `-full`; `TestADiskWhoseReserveIsSpentTakesNoPromise` and `TestDeletesOnAFullDiskTakeTurnsAndAllSucceed` in the simulator.
