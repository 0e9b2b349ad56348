# Objects expire seconds late if the quorum's other member missed their puts

**Fixed.** Failed calls. Found by a tester of the core.

**How it shows.** One server of three is down while objects with a time to live are put. A second dies, the objects fall due, and the first returns.
Of 9,500 objects the last was deleted over 4 s after reads succeeded again, where a second is promised. Watchers hear that much later. Nobody reads an overdue value.

**Cause.** A member objects to the sweep of a version that it lacks. With the third member down, each object is then left to an update of its own, and only 256 of those run at once.

**Attempt.** A backlog of such objects was given back to the sweeps 250 ms after each objection. In the simulator that nearly halved the updates. On real processes, on a busy machine, the last delete still took 5.3 s, so it was not kept.
The member may simply get the versions too slowly, as it copies them in the background.

**Fix.** A member without which there is no quorum fetches the versions that it lacks from the sweeper, unpaced, and then answers (`considerSweep` in `core/reconfig/sweep.go`). The rule for agreeing is the same.

**Cost.** Values are copied just before they are deleted, as the updates copied them too.

**Test.** `TestObjectsThatAMemberHadMissedGoBySweep` in the simulator. It counts the updates, and not the time.
