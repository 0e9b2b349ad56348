# A get didn't find a name that its own client's listing had just shown

**Fixed.** Wrong answer. Found by a tester of the clients.

**How it showed.** With no fault and no delete, 2% of the gets of newly listed names said "not found".

**Cause.** A scan listed any put that one member of its quorum had, and wrote nothing back. A later read through the other two missed it. Only tombstones were read first.

**Fix.** A scan reads every entry that its quorum doesn't agree on. This is in the server, so it holds for every client and frontend.
One exception keeps listings and backups going beside damage: a tag that the whole quorum has is listed even if nobody can read its value. A get of it fails, and if the write is [retracted](../../docs/conditions.md), the name may turn out absent.

**Cost.** A listing makes one read for each name that is being written, or that a member of its quorum lacks.

**Test.** The simulator now requires that a listed put is on a majority's disks, which 3 of the first 84 seeds broke. The old bug is planted: "a scan trusts a put that no quorum holds". The tester's load on real servers then found none in two runs.
