# `recover` doesn't name the objects that it leaves in doubt in a named space

**Open.** Broken promise. Found by an outside tester.

**How it shows.** A recovery merges an old, set-aside disk, and leaves an object of a named space under `lost+found/in-doubt/`. The command says only how many shards it has recovered.

**Cause.** `findDoubts` lists the default space only. `forget` makes the same merges, and looks in no space.

**Known fix.** List the folder in every space that had a shard merged, and print `--space` in the advice.

**Test.** `TestRecoverNamesTheDoubtsOfEverySpace` runs `findDoubts` against a fake cluster.
