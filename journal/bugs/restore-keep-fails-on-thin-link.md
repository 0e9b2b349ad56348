# `restore --existing keep` failed over a slow link, if the cluster had large values

**Fixed.** Failed calls. Found by a tester of the operator's tools.

**How it showed.** The restore exited 1 after two minutes, blamed a healthy cluster, and advised the same command again. It did so at 2 Mbit/s with 24 values of 1 MB,
and at 10 Mbit/s with 100 that had grown to that size since the backup.

**Cause.** To learn whether an object exists, a restore reads it, and the value comes too. It kept up to 1,024 such reads under way, with 20 s for each.
They timed out, their answers still crossed the link, and the retries queued behind those. [A backup had done the same](backup-fails-on-thin-link.md).

**Fix.** With `keep`, those reads go through a window like the backup's (`look` in `backup/window.go`). Both cases now finish, at about the pace of the link.
The other modes are unchanged, as they expect no object or read none.

**Cost.** Seven round trips at the start. The values that are kept still cross the link.

**Limit.** One value still had to cross in 20 s, as in a backup. [That was lifted later](restore-floods-thin-uplink.md).

**Test.** `TestARestoreThatKeepsFitsItsReadsToASlowLink`.
