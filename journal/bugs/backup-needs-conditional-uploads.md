# No backup could go to storage that refuses `If-None-Match`

**Fixed.** Failed calls. Found by reading providers' documents and issue threads.

**How it showed.** Every upload had `If-None-Match: *`, so that two backups with one path can't mix their parts. Backblaze B2 is reported to answer that with 501, and a mock that does so failed every backup. No page said that a bucket must take the header.

**Fix.** After a 501 the backup writes a small file with a random name, lists the path, and goes on without the header only if that file is alone there. Of two backups that do so, at least one sees the other's file. Both may, and then both fail.
If the listing lacks the backup's own file, listings lag, and it refuses.

| option | verdict |
| --- | --- |
| Refuse, with a clear error | It leaves those users with no scheduled backup under the chart |
| Ask for each file before its upload | Two backups can both find it absent |
| Always take the path so | It would also cover storage that ignores the header. But every backup would get a further file, and a need for fresh listings |

**Cost.** On such storage, one more file in each backup, and two more requests. It has met only a mock.

**Tests.** `TestABackupGoesToStorageThatRefusesConditions`, `TestTwoBackupsDoNotMixInStorageThatRefusesConditions` and `TestABackupRefusesStorageThatHasNeitherConditionsNorFreshListings`.
