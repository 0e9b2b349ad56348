# Servers that share a machine's disk say 35% when it is 80% full

**Open.** Failed calls. Found by two testers of placement and disks. The run on real servers has not been repeated since `50514f07`.

**How it shows.** With eight servers on a disk, `theseus_fullness_ratio` reached 0.8 only when 97% was used, in all six runs. It was also found as `shared-disk-fills-unseen`.

**Cause.** `server/capacity.go` divides a server's own bytes by those plus all the free room, as if it alone could use that.

**Proposed fix.** Judge by what the file system has used, or divide its room among its servers.

**Test.** `TestServersThatShareADiskSayHowFullItIs` is expected to fail.
