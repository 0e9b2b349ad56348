# A recovery that a snapshot has forgotten outranks the later one

**Open.** Wrong answers and lost data. Found by a tester of the fixes, on real processes.

**How it shows.** As in [a lone heir's split](lone-heir-splits-cluster.md), but between the snapshot and the later members' joining, the heir had another `recover`. With one such, the returners served beside the heir in 5 runs of 10. With three, in 5 of 6 the heir set its disk aside, a confirmed put was undone, and `lost+found/` was empty.

**Cause.** A recovery adds a random leap to the view that its heir knows (`LeapTo`), so the forgotten one's number may be the higher. The returners then take themselves for the later side, and refuse the heir.

**Options.** Neither was built.

- Order recoveries by the time. A lone heir's is unconfirmed, and may be the snapshot's.
- Have a returner stop voting when it meets an heir of a recovery that it had no part in, and the heir force again above it. That needs each copy to know which recoveries its own descends from.

**Test.** `TestARecoveryOutranksThoseThatItsHeirHasForgotten`.
