# A restore with a narrow token can't tell that the servers are old

**Fixed.** Wrong answer, on the way back from an upgrade. Found by the tester of [the fix](restore-into-last-release-tears-place.md) that left it.

**How it showed.** The servers were of `a7246072`, and an operator had made the space there. This release's `restore` ran with `--allow-lower-versions`, and a token for that space alone. It left a place serving half of a transaction.

**Cause.** Only the status said whether servers close places, and a token that may not see it passed the check.

**Fix.** The answer to the hello, which every token gets, says so too. Without that flag a restore asks for the status, and a denial now refuses it.

| option | verdict |
| --- | --- |
| Refuse every narrow token | It breaks restores that the manual allows |
| A flag in the list of spaces | That is a bare array, with no room for one |
| Probe with a commit that old servers refuse | Not tried. It would also tell `423a2fdf` from its predecessors, but uploads 256 KiB, and rests on an accident |

**Cost.** Servers of `423a2fdf` close places and don't say so in the hello. A narrow token can't restore places into them with this program, but can with theirs.

**Test.** `TestARestoreThatMayNotSeeTheStatusRefusesThemToo`, which builds `a7246072`.
