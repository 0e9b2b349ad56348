# A restore with a narrow token can't tell that the servers are old

**Open.** Wrong answer, on the way back from an upgrade. Found by the tester of [the fix](restore-into-last-release-tears-place.md) that left it.

**How it showed.** The servers were of `a7246072`, and an operator had made the space there. This release's `restore` ran with `--allow-lower-versions`, and a token for that space alone. It left a place serving half of a transaction.

**Cause.** Only the status says whether servers close places, and that token may not see it.

**Not built.** To refuse every such token would break restores that the manual allows. The list of spaces, which any token gets, is a bare array with no room for a flag.
A fix is left to try: old servers refuse a commit of a large put beside the check of a mark, so one such commit, on a condition that must fail, would tell them apart. It costs an upload of 256 KiB.

**Test.** `TestARestoreThatMayNotSeeTheStatusRefusesThemToo`, expected to fail.
