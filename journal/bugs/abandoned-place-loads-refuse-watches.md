# One reader's dropped watches made a server refuse others'

**Fixed.** Security. Found by an outside tester.

**How it showed.** A token kept watching a place of 30 MiB for 5 ms at a time. Nine in ten watches of another subject were refused.

**Cause.** The load of a place with transactions went on after its last watcher had left, and nobody was billed before it ended.

**Fix.** A load ends with its last watcher. Those who wait for it are billed for each page as it comes.

**Cost.** None.

**Test.** `TestALoadEndsWithItsLastWatcher`.
