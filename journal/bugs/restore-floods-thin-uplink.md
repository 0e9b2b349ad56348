# A restore over a slow uplink left its writes unknown

**Fixed.** Failed calls. Found by a developer.

**How it showed.** Ten values of 1 MB were restored at 2 Mbit/s. The restore exited 4, with six of them in doubt. It was met while trying the known limit of a backup, which failed if one value took over 20 s to cross.

**Cause.** A restore kept 8 MiB of writes under way, with 20 s for each. Below 3.4 Mbit/s the last of them time out, and an unknown write is never sent again. Its reads had been [fitted to the link](restore-keep-fails-on-thin-link.md), but its writes had not.

**Fix.** Every write of a restore, a place's commits too, waits for room in a window of bytes that grows while writes are quick (`backup/uplink.go`). The same restore then finished in 44 s.
A read that is already alone in its window may take the whole of `--timeout`. A backup of three values of 1 MB then finished at 300 kbit/s, in 161 s.

**Tried.** At first each quick write added its bytes to the window. A tester showed that 6,500 small values then opened it wide, untried. It now grows to twice what a quick write had ahead of it.
Giving a write of 1 MB 70 s, for a link of 300 kbit/s. Each still ended unknown, at [the server's own limit](restore-needs-value-in-20s.md). So a restore still needs one value to cross in 20 s.

**Cost.** Five round trips until the window is open.

**Tests.** `TestARestoreFitsItsWritesToASlowLink` and `TestABackupWaitsForAValueThatOutlastsACall`.
