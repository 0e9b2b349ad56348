# A put that is under way when the disks fill stops its place's reads and deletes

**Open** for large puts, and fixed for small ones. Failed calls. Found by an outside tester.

**How it showed.** Another program filled all three disks into their reserves, while small puts went to a space with transactions. One or two places of twelve then served no get or delete, and the space had no listing.

**Cause.** A sequencer accepts its own proposal, and its full peers drop it. Every later proposal repeats that commit, and a read waits for it to be chosen.

**Fix.** A full server takes a place's proposal of up to 128 KiB. All twelve places then served, in one run.

**What is left.** A larger proposal is still dropped. The reserve has about 8 MB to spare, and each such put needs its size twice.
To give the commit up instead would need a new ballot that leaves out the one member which has accepted it. That hasn't been built. By reading, it would cover only a proposal that no quorum has accepted: one that is chosen stays as large until a quorum has room to store its values.

**Tried, and undone.** Taking a larger proposal whenever the reserve had room for it twice and a further MiB. A tester of the fix showed that a dozen puts of 1 MB then took the cleaner's room, so that deletes freed nothing. That is worse than this bug.

**Test.** `TestASmallPutUnderWayIsSettledInTheReserve`. `TestALargePutUnderWayIsSettledInTheReserve` is expected to fail.
