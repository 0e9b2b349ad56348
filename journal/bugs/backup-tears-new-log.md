# A backup had an untagged object without the log that the same transaction began

**Fixed.** Lost data. `TestABackupTearsNoObjectFromItsNewLog` showed it: 112 objects and 80 logs.

A name with no tag is a place, with an object and a log of that name. The backup listed the logs once, at its start, and read every other untagged object with a plain get.
A transaction that then began the log and wrote the object was copied in part. One that began the log and deleted the object left neither.

| option | verdict |
| --- | --- |
| Take a snapshot of every untagged name | Simplest, but snapshots go 16 at a time and have no window for slow links |
| List the logs again at the end, and copy those places again | The object is already in a part, which may have gone down a pipe |
| **Read the log's head after the object, and list the logs again for the places that were never read** | Built. It doubles the reads of untagged names in spaces with transactions, and keeps a hash of each |

A backup with logs also called itself format 3, so `a7246072` began to restore it and failed at the first log. It is now format 4, which that release refuses before it writes.
