# A stall of CI's one disk fails whichever tests are timing a call

**Open.** A fault of the machine, as far as we can tell. Found by CI.

**How it shows.** All servers of all jobs share one virtual disk. At `b89da00b`, `TestTenThousandCallersWithNoToken` failed in a run in which a probe's sync of 4 KB took 6.2 s.
Meanwhile the disk wrote 1 MB, and finished 41 discards of 72 MB. The host was taking 14 to 20% of the CPU. [Three failures of the run before](../runs/ci.md#after-a7246072) look the same, as did four in [earlier work](../unreleased-work.md).
In a run with a quieter host, the probe's slowest sync in 20 minutes took 0.7 s, and no such test failed.

**Cause.** Not proven. The file system has no journal and is mounted with `discard`, so each delete of a server's files waits for the host. No server can acknowledge a write while every disk stands still.

| option | verdict |
| --- | --- |
| Keep the data in memory | It weakens the tests of syncs |
| One ext4 image on that disk, mounted without `discard` | Tried with 100 writers, on busy cores. The median sync rose from 1.1 ms to between 10 and 15, with or without a journal or direct I/O |
| Delete nothing until the run ends | A run frees more than the disk holds |
| Run a job again if it met a stall | A stall can expose a real bug, as it has twice |
| Mount the machine's disk without `discard` | Not tried: that is for its owner. It would show whether discards are the cause |
| Run fewer jobs at once | Done, by a sixth. It did not prevent this |
