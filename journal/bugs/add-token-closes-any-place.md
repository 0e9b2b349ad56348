# One `INCR` by a token that could only add closed a place for everybody

**Fixed.** Security, and failed calls. Found by a tester.

**How it showed.** A token with `--add ''` sent `INCR lost+found/restoring/{hall}`. Every read and update in `{hall}` then failed as half restored, and a backup waited for the place. 2 of 2 runs.

**Cause.** A restore's mark is an ordinary name, and any value there closes its place. Rights looked only at prefixes.

**Fix.** The rights to own, add and append never cover a mark. The right to write still does, since a restore needs no more than that.

**Cost.** One comparison of a prefix in each check of a right.

**Test.** `TestOnlyTheRightToWriteClosesAPlace`.
