# A lost proposal is slow to be written off beside a member that missed it

**Open.** Failed calls. `TestALostProposalIsWrittenOffBesideAMemberThatMissedIt` shows it with seed 7000201923, in which no space can be made for about 70 s. It then ends by itself.

The catalogue's last proposal is damaged on four members of five, and the fifth has a readable older one. Writing it off needs a tombstone GC, for its fence (`update/lost.go`), and no GC ends while the members differ.
The fifth takes the tag alone once a majority has told one gather that it can't read it. A GC's pulls don't share those reports, so that is left to anti-entropy.
Each report took 4 s. By reading, it is also empty while its sender is trying to retract the version, which can't succeed here. Scenes with three and five copies didn't show the wait.

Nothing here is special to the catalogue. But for a client's object a plain put ends the wait. The [mender](../dark-homes.md#a-damaged-catalogue) makes none: one that came late would undo an agreed version.
