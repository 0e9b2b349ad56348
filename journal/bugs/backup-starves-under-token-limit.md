# A backup of an idle, healthy cluster fails on its own token's rate

**Open.** Failed calls. Found by a tester of backups.

**How it shows.** With 3,000 places and `--wait 20s`, it copied 1,000 objects a second and exited 3 after 22 s, in 3 of 3 runs.

**Cause.** By reading: 256 readers compete for 100 pages a second, and a refusal doesn't narrow the window. The unluckiest reader ends the backup, though the others get on.

**Proposed fix.** Narrow the window on a refusal for a rate, and count a reader's failures only while no other gets on.

**Test.** `TestABackupOfAnIdleClusterKeepsToItsTokensRate` is expected to fail.
