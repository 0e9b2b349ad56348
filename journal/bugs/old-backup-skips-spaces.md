# The `backup` of a release before spaces left them out, and reported success

**Fixed.** Lost data. Found by an outside tester.

**How it showed.** The servers were upgraded and got a space, while the backup job still ran `c008a149`. It copied one object of two, and exited 0.

**Cause.** That backup is a listing and reads, all in the default space. Servers answered it like any other client.

**First fix.** Once a cluster had a second space, servers refused the listing with which such a backup begins. They read the catalogue for this.
No field of the hello says that a client knows spaces, and a new one would shut out the clients of `a7246072`. But all three of those send `paced_events`, and none of `c008a149` does.

Refusing only the empty prefix would have spared most old applications, but left `backup --prefix` silently partial.

That cost a read of the catalogue for each such listing, and failed old applications' full pages.

**Fix.** Servers refuse those clients at the hello. [The decision](../old-programs.md) says how they are known.

**Tests.** `TestBrokenProtocolGetsAGoodbyeThatSaysWhy`, and `TestAnOlderReleaseRefusesUpgradedDisks`, which runs the program of `c008a149`.
