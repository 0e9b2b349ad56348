# A cut-off home never saved its clock, so its updates failed after a restart

**Fixed.** Failed calls. Found by an outside tester.

**How it showed.** A home served for a minute while cut off, and then restarted. All clocks were right. Adds to objects that were written during the cut failed for the 30 s watched.

**Cause.** The home restarted from when the cut began, with its own ballots in the future. `ToSave` saved nothing unless it heard a majority of some shard of the default space.

**Fix.** A majority of a shard of [any space](word-beside-running-home-never-heals.md) will do.

**Test.** `TestACutOffHomeAddsAfterItRestarts` in the simulator.
