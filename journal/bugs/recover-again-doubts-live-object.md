# A merge that began again left live objects in doubt

**Fixed.** Lost data. Found by a tester of the fixes.

**How it showed.** In a scripted merge. The first attempt took in a disk's ballots, which come before their objects, and stalled. The second left out an object that the first would have kept, and saved it in `lost+found/in-doubt/`.

**Cause.** [The merge](recover-undeletes-just-updated.md) took those ballots for the whole copy's own.

**Fix.** A merge that follows another from the same source inherits what the copy had before that, unless the copy has had a later proposal since.

That is kept in memory, so it didn't help if the target restarted between the two pages. A whole copy therefore stores the source's proposal for an object that it lacks only with that object's page (`putOffProposal`).

A merge puts off at most 1 MiB of proposals' values. [The rest are stored at once, with a marker](recover-restart-doubts-large-updates.md).
An object is rightly in doubt if another source has the same proposal without the value, as a copy that has seen its delete would.

**Cost.** That memory, for each merge under way.

**Tests.** `TestAMergeThatBeginsAgainJudgesAsItWouldHave`, `TestAMergeThatARestartInterruptsJudgesAsItWouldHave` and `TestAMergeEndsWithEveryProposal`.
