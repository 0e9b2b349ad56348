# The `backup` of a release before spaces left them out, and reported success

**Fixed.** Lost data. Found by an outside tester.

**How it showed.** The servers were upgraded and got a space, while the backup job still ran `c008a149`. It copied one object of two, and exited 0.

**Cause.** That backup is a listing and reads, all in the default space. Servers answered it like any other client.

**Fix.** Once a cluster has a second space, servers refuse the listing with which such a backup begins (`native/oldbackup.go`). They read the catalogue for this, so a server that has missed a new space refuses too.
No field of the hello says that a client knows spaces, and a new one would shut out the clients of `a7246072`. But all three of those send `paced_events`, and none of `c008a149` does.

Refusing only the empty prefix would have spared most old applications, but left `backup --prefix` silently partial.

**Cost.** In a cluster with spaces, a client without `paced_events` can't begin a listing of the default space with a limit of 1,000, which is the old Go client's default. In one without, each such listing costs a read of the catalogue, and fails while that has no majority.

**Test.** `TestABackupThatKnowsNoSpacesFailsOnceThereAreSome`.
