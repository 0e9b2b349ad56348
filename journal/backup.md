# Backup

**The problem.** Servers are replaced all day, so a backup must not depend on any one of them, and must
restore into a cluster of another shape.

| option | verdict |
| --- | --- |
| Copy data folders | Not tried. One copy may lag, shards move between two copies, and an old disk is rightly refused by its peers |
| A snapshot of all objects at one instant | Not tried. There is no order between objects to cut, short of stopping writes |
| List and read, as a client | **Chosen.** No new protocol, and each read is atomic, so the promise follows: every object is at least as new as when the backup began |

The test checks just that. It adds each restored object to the source's history, as a read that started
when the backup did. A backup made to drop one object of 2,279 failed it.

**Speed.** 48,000 objects of 8 KB on six secured servers, round trips of 40 to 120 ms, 256 at once, one
run: backup 25 MB/s (3,100 objects/s), restore 21 MB/s. That is about 256 a round trip, so distance is
the limit and `--parallel` the remedy. At that rate two million objects would take 11 minutes; that wasn't run.

**Format.** Parts of 32 MB, a manifest, and `SHA256SUMS`, written last. A restore reads everything twice:
once to refuse before writing, and again, checked anew, to write. A file for each object would have meant
two million files, and names that no file system takes.

**Writes of unknown outcome.** Sending the same bytes again looks harmless. But if the first landed and an
application overwrote it, the second brings the old value back. Reading first and resending if the object
is absent fails the same way, after a delete. So the restore reads, counts the write as done if it sees its
value in an object that had to be absent, and otherwise reports the name and exits 4. Only the operator knows that nothing else is writing, and
can finish with `--existing keep`.

**Object storage and pipes.** The files are the same everywhere, and `SHA256SUMS` still commits them, so a backup that was cut short is refused by the same
rule in all three places. A pipe carries them as a tar archive. A restore copies the archive to a temporary folder, since it must check everything before it writes.
For S3 we first used minio-go, which added 4 MB to the program, and now [AWS's own library](bugs/backup-fails-on-ordinary-s3.md). `gocloud.dev/blob` would also have given Google's and Azure's own protocols; it was not tried, as only S3 was asked for.

**Left.** No incremental backups, no compression, no encryption, and a failed backup starts over.
