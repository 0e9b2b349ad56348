# `list` printed a name with a line end as two names

**Fixed.** Wrong answer. Found by an outside tester.

**How it showed.** A player made `players/eve/hat\nworld/map`. A script that deleted each line of `list players/eve/` deleted the real `world/map`.

**Cause.** Names were printed byte for byte, also by `get --place`, `watch --place` and the shell's completion.

**Fix.** Those go through `printable`, which quotes a name that could be misread. Completion leaves such names out. `recover`, `restore`, `inspect` and `status` already quoted theirs.

**Cost.** A script gets such names exactly only with `--json`. Values are still printed as they are.

**Test.** `TestANameIsPrintedOnOneLine`.
