# Once a region has been retired, a dead server's replacement stays empty for a minute

**Fixed.** Broken promise. Found by an outside tester.

**How it shows.** A cluster is made with four regions, and one is drained. Another region's only server dies, and its replacement starts 15 s later. Filling it takes 63 s, against 4 s in a cluster made with three regions.

**Cause.** The replacement never saw the dead server, and so doesn't know its region. `planner.replace` assumes a dark one if fewer regions are up than at `init`. That number is never lowered.

**Fix.** Servers now save their members' regions, and give them to newcomers. The plan goes by that record, and guesses from the count only for a member that has not run since the upgrade.

Stand-ins had the same fault, which the simulator found. If both survivors restarted after a death, neither knew the dead server's region, and so each took it for dark. They use the record too, once the others have had 10 s to start.

**Test.** `TestAReplacementIsFilledSoonAfterARegionWasRetired` and `TestStandInsAreInvitedBySurvivorsThatHaveRestarted`.

**It came back with lists of regions.** A new cluster lists three of the four. If the retired one is among them, the copies are in a region that is off the list, where a move waits a minute unless it stays in the dead server's region.
That comparison still went by gossip alone, so the replacement waited (34 s, in the outside reproducer). It now uses the record too, and the first test has lists.
