# A restore into an earlier release's servers left half a transaction

**Fixed.** Wrong answer, on the way back from an upgrade. Found by the tester of the operator's tools.

**How it showed.** The manual said to go back by restoring the backup into a new cluster, and didn't say with which program. With the new one, and servers of `a7246072`, a place with a value of 300 KB could never be finished: each run exited 4.
It called the place closed, yet the servers showed a debit without its credit. Three runs of three.

**Cause.** A restore closes a place by writing its mark, and sends a large value beside a check of that mark. Earlier servers know neither rule, and nothing asked which release they were.

**Fix.** A server's status says that it closes places. Before it creates or writes anything, a restore with a space that has transactions asks, and refuses servers that don't say so. The manual names the program.
To write such places object by object would be code that only serves old servers, and their own program does it already.

**Tried on paper.** A read of the closed place would test the rule itself, but clients repeat a refused read until its deadline, so every restore would wait.

**Left.** [A token that may not see the status](restore-token-skips-release-check.md) skipped the check, until the hello had the flag too.

**The reproducer was wrong afterwards,** as it took any failure of the restore for the bug. The fix's tester replaced it with one that accepts only a whole restore, or a refusal that changes nothing and whose advice then works. That showed the bug in three runs of three before the fix, and in none after.

**Test.** `TestARestoreRefusesServersThatCannotCloseAPlace`, which builds `a7246072`.
