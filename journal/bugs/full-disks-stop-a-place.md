# A put that is under way when the disks fill stops its place's reads and deletes

**Open** for large puts that the reserve has no room for, and fixed for the rest. Failed calls. Found by an outside tester.

**How it showed.** Another program filled all three disks into their reserves, while small puts went to a space with transactions. One or two places of twelve then served no get or delete, and the space had no listing.

**Cause.** A sequencer accepts its own proposal, and its full peers drop it. Every later proposal repeats that commit, and a read waits for it to be chosen.

**Fix.** A full server takes a place's proposal of up to 128 KiB. All twelve places then served, in one run.

It takes a larger one too, if the reserve has room for it twice and a further MiB for deletes (`RoomToSettle`). A whole reserve settles several of the largest. That was shown in the simulator and a unit test only.

**What is left.** A proposal for which there is no such room is still dropped: one of 1 MiB, with under 32 MiB free.
To give the commit up instead would need a new ballot that leaves out the one member which has accepted it. That hasn't been built.

**Test.** `TestASmallPutUnderWayIsSettledInTheReserve`. `TestALargePutUnderWayIsSettledInTheReserve` and `TestAWholeReserveSettlesALargeCommit`. `TestALargePutUnderWayIsSettledInTheLastOfTheReserve` is expected to fail.
