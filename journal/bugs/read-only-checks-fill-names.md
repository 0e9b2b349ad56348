# A read-only token's commits filled the memory for names

**Fixed.** Security. Found by an outside tester.

**How it showed.** 8,000 commits, each with one check of a new name, took 51 MB. Others' puts were refused as full.

**Cause.** A check needs only the right to read, but its commit stores the place's promise and proposal.

**Fix.** If a token may write none of a commit's names, the checks are judged against a snapshot, which stores nothing. If that would be too large, the place already holds over a megabyte, and the commit runs as before. A writer's commit of checks counts its first name against `new_names_per_s`.

**Cost.** A reader's failed check of a deleted object no longer has the delete's version.

**Test.** `TestAReadersChecksStoreNothing`.
