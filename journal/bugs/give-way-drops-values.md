# A side that gave way dropped its writes in shards that only it had recovered

**Fixed.** Lost data. Found by a tester of the fixes, on real processes.

**How it showed.** Six servers with 16 shards were cut into halves. Each half recovered what it lacked, and took puts. After `--give-way`, 14, 13 and 14 of that side's 30 new objects were neither served nor under `lost+found/`.

**Cause.** [Giving way](../rival-recoveries.md) leaves orphans with amnesia. An orphan's values were saved only if the view had leapt past it. Across a plain cut each shard is recovered by just one side, so the chosen side's view of it never has.

**Fix.** The orphan's record says that it gave way (`Record.GaveWay`), and it is then overruled in any view. The walk that saves overruled values does the rest, also if the disk is set aside first. Three other ways to lose the values are closed with it:

- The orphan is not sifted into a warm-up before the walk has ended.
- A handoff ends no drain, since the keeper would not get the mark. The drain waits until the shard works.
- An update of the chosen side replaces no value that it doesn't descend from. The era in its tag can't show that it was made without that value. A create has the higher tag once the shard's floor has passed the value.

**Cost.** A value that both sides had, and that the chosen side has since deleted and collected, may be saved too. A release without the mark ignores it, so don't downgrade a server before it has saved its values.

**Test.** `TestRivalRecoveriesSaveAShardThatOnlyTheLoserRecovered` and the two after it, in the simulator, with two planted bugs. The rule for updates has only a unit test, and the guard against sifting has none.

## If each side has made a space

That had [a bug of its own](give-way-ignores-new-spaces.md).
