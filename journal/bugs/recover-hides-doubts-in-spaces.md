# `recover` doesn't name the objects that it leaves in doubt in a named space

**Fixed.** Broken promise. Found by an outside tester.

**How it shows.** A recovery merges an old, set-aside disk, and leaves an object of a named space under `lost+found/in-doubt/`. The command says only how many shards it has recovered.

**Cause.** `findDoubts` lists the default space only. `forget` makes the same merges, and looks in no space.

**Fix.** Both commands list the folder in every space at once, and print each space's own command. `--json` gives a name in a named space as `SPACE:NAME`.

**Test.** `TestRecoverNamesTheDoubtsOfEverySpace` runs `findDoubts` against a fake cluster.
