# A nearly full server deletes its set-aside disk before it has new copies

**Open.** Lost data, if the other members are lost before the backfill ends. Found by a developer, by reading.

**How it shows.** [To make room](store-set-aside-blocks-writes.md), the whole disk goes as soon as a majority has its objects. Until the backfill ends, the folder has only part of the data.

**Tried, and undone.** The log was deleted file by file, and the server first read each file's objects into its own copies. `TestASetAsideDiskStopsNoWrites` watched the size of the folder.
In four runs of five that still fell to between 24 and 134 MiB of 212. By one log, the server filled up and dropped its new copies every two seconds, so it had none to read into.

**What a fix needs.** A newcomer must keep its warm-up while a set-aside disk can still make room for it.

**Test.** `TestASetAsideDiskOutlastsItsBackfill` is expected to fail.
