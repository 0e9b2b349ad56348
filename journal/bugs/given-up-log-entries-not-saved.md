# A server that a recovery gave up threw away the log entries that only it had

**Fixed.** Acknowledged entries were lost, though a running server had them. Seen on real processes.

**How it showed.** Three appends and a payment were only on servers that a recovery gave up. One of those came back. It saved the two accounts under `lost+found/`, and no entry. Its drain then said that the disk could be wiped.

**Cause.** A log's records have reserved names. The walk through an overruled copy passed over all such names, as it should for ballots. So did the digest by which a merged copy is released without a walk.

**Fix.** Both now count logs. A saved record is named by `logs.Visible`, wherever it is saved, since its own name has bytes that no operator can type.

The walk passed over places' proposals too, which may be all that a copy has of its last acknowledged commits. It now saves their versions.

**Tests.** `TestTheEntriesThatARecoveryGaveUpAreSaved` and `TestWhatIsOnlyInAProposalIsSaved`. The digest was found by reading, and has no test of its own.
