# A member that was voted out during a restore came back with its tombstones, and locks got lower versions

**Fixed.** Wrong answer. Found by a tester of the operator's tools.

**How it showed.** One member of six servers was killed or paused for two seconds during a restore, which exited 0. Locks that had been released before were then taken with versions far below the old cluster's: 3 runs of 3 with a kill.

**Cause.** The member missed the collection's last step. Its stand-in had no tombstones, so every member said that the floor was raised. The old member then took its seat back with the copy that it had kept.

**Fix.** The floor doesn't count as raised while the view marks a stand-in (`RaiseFloor`). The tester's case then passed 4 times of 4.

**Cost.** After a death, a restore waits until the stand-ins have been filled, or their members are back.

**Test.** `TestAFloorIsNotRaisedWhileASeatCanBeTakenBack` in the simulator. It checks the rule, and doesn't play the whole story.
