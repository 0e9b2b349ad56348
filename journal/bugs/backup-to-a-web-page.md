# A backup to a web page succeeded, and three more faults at the edge of S3

**Fixed.** Lost data. Found by a tester of the fixes.

| how it showed | cause | fix |
| --- | --- | --- |
| With an endpoint that answers 200 to everything, a backup succeeded and stored nothing | The library takes any page for an empty listing | A listing must have the bucket's name, or say whether it is complete |
| Of two backups that raced for one path, the loser said that the path could be removed | Every failure had that advice | A backup that meets an existing file says to verify the path first |
| The signature covered `Accept-Encoding`, which [Google's storage alters](https://github.com/aws/aws-sdk-go-v2/issues/1816) | AWS's library signs it | That step is removed. Google's storage itself was not tried |
| A `~/.aws/credentials` with a byte order mark, which `c008a149` read, was passed over for the machine's role | The library skips the marked line | Refused by name. The library reads only files, and a decoded copy would put the keys on disk again |

**Also run.** On a MinIO server, backups of `c008a149` verified and restored, as did a folder in format 1. `c008a149` verified a new backup. Three races for one path each left one whole backup.

Sixteen parts of [the earlier fix](backup-fails-on-ordinary-s3.md) were undone, one at a time, and the tests caught thirteen. The upload's MD5 and a slow transfer's progress now have tests. A 429 is repeated by the library's own rule too.

**Test.** `bucket_test.go`, in `internal/ops/backup`.
