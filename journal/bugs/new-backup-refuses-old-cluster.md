# `backup` failed on a cluster of a release before spaces

**Fixed.** Failed calls. Found by an outside tester.

**How it showed.** Against `c008a149` it exited 1 with `unknown call "spaces"`, though a backup is the first step of an upgrade.

**Cause.** It always asked for the catalogue.

**Fix.** A cluster that doesn't know that call has only the default space, which is copied. No other refusal is read that way. A backup or restore that needs another space says why it can't go on.

**Cost.** None.

**Test.** `TestAClusterBeforeSpacesIsBackedUp`.
