# One lost reply failed a backup to S3, and a stall hung it

**Fixed.** Crash or hang. Found by the outside review.

**How it showed.** Against a mock, a backup failed after one lost reply, one 409, or 20 s of SlowDown, and `verify` after one cut download. A stalled upload still hung after seven minutes, and the CronJob would have started no other.
A broken role made the requests anonymous.

**Cause.** The library sent a conditional upload again, and took the 412 for a failure. It had no timeout for a body, and dropped the errors of each source of credentials.

**Fix.** One loop repeats a whole request, body included, for five minutes, and gives up an attempt that moves no byte for one. A 412 is a success if the stored bytes are ours:
by the listing's ETag, which needs no right to read, or else by reading them. AWS's own library replaced minio-go, so settings resolve as in its tools by construction.

**Cost.** The program is about 10 MB larger, and a cold build takes 30 s more of CPU. A restore from a public bucket needs credentials too. A cut download starts its part of 32 MB again.

**Test.** `bucket_test.go`, in `internal/ops/backup`.
