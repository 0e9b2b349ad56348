# A backup of a space with transactions failed on a slow link

**Fixed.** Failed calls. Found by an outside tester.

**How it showed.** At 2 Mbit/s, a backup of 32 idle places, 16 MB in all, exited 3 after two minutes. Without transactions it took 67 s.

**Cause.** It read 16 places at once whatever the link carried, and gave each page the client's default 5 s. Pages queued, timed out and crossed for nothing, and each retry began its place again.

**Fix.** Each request of a place's snapshot goes through the backup's window, has the backup's time limit, and is repeated by itself. The backup hands the client an `api.Pacer` for that.
Putting whole places through the window would have needed nothing of the client, but no one time limit suits places of every size.

**Cost.** On a slow link, places take turns between pages, so a busy one has more transactions to replay.

**Test.** `TestABackupReadsAPlaceOverASlowLink`.
