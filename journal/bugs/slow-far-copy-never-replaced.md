# A sick far copy that is alone in its region is never replaced

**Fixed.** Failed calls. Found by an outside tester.

**How it shows.** Under `--survive region`, the far region's only server takes 6 s for a sync. It was reported sick but kept its seat, though a third region was healthy. Every put ended as unknown for the 70 s watched.

**Cause.** `placement/sick.go` evicts nobody from a region in which most are sick, and seeks a successor only there. That assumes that calls go around a sick member, which these writes can't.

**Fix.** A far copy that leaves a write unconfirmed for 3 s gets a stand-in, in another region if there is one. [The rule](../far-seat.md) has the details.

**Test.** `TestALoneFarCopyWithASlowDiskIsReplaced` in the simulator failed before the fix. Its control gives the slow server a healthy neighbour.
