# A refused restore left some spaces made

**Fixed.** Broken promise. Found by an outside tester.

**How it showed.** A backup's second space was to survive a region, and the new cluster had only one. The restore made the first space, which can't be removed, and exited 1.

**Cause.** It checked beforehand only that each home had a server. The limits on spaces and shards, and the refusal to raise versions, also came after spaces were made.

**Fix.** It checks regions and limits for the whole list first. It raises versions in the spaces that exist, or checks the clock if none does, before it makes any. Servers have no call that judges a list, so the restore repeats their rules. If servers die between the check and the last space, it exits 4, and running it again finishes the job.

**Cost.** Versions are raised in two rounds rather than one.

**Test.** `TestARefusedRestoreCreatesNoSpace`.
