# Read errors under one object on two disks kept a rebooted server from voting

**Fixed.** Crash or hang. Found by a tester of the fixes.

**How it showed.** In the simulator. One disk refused an object's latest version, another refused the version before, and the servers rebooted. The second didn't catch up while its error lasted. With a third such disk, the whole shard stayed down as long.

**Cause.** A catch-up [takes the tag alone](bad-sector-deadlocks-catch-up.md) of a version that nobody can supply. It first loaded its own older version, to save it under `lost+found/`, and that load is put off for as long as the error lasts.

**A first try** went on without that copy once the error had lasted 10 s. That [lost acknowledged values](catch-up-drops-refused-value.md), and was undone.

**Fix.** After 10 s of errors, the version is saved without being read (`loadToDisplace`). The store gives the same bytes of the log a second name (`Store.Alias`), in the commit that takes the tag.
They are then a refused value like any other: the cleaner leaves them, the copy asks its peers for that version, and it spreads once the error passes. The log has an ordinary put, so no format or message changes.

A refused value under `lost+found/` is never given up. No write has put it on a majority, so the others' lack of it doesn't show that it was never acknowledged.

**Cost.** While the error lasts and no other disk can read that version, the saved object can't be read, and it holds up the handovers that pull from that disk, and [its drain](saved-version-dropped-with-seat.md). Writing the object itself doesn't end that: delete the saved one, which the log names.
A client's own unfinished write under `lost+found/` is not retracted if its disk refuses it. In one run with real servers and stores, the copy voted about 20 s after its start, and both versions were read once the errors had passed.

**Tests.** `TestRefusalsOnTwoDisksStopNoCatchUp`, `TestOneVersionRefusedOnTwoDisksStopsNoCatchUp` and `TestAVersionThatWasSavedUnreadIsKept` in the simulator; `TestAnAliasKeepsAValueThatCannotBeRead` and `TestAnAliasSeesAPutOfTheSameCommit` in the store.
