# An overloaded server dropped offers in silence, and their writes ended as unknown

**Fixed.** Failed calls. Found by CI, and traced by the outside review.

**How it showed.** `TestThreeTimesCapacityIsRefusedAndThenForgotten -full` sometimes left over 1% of its failures unknown. On disks of uneven speed it was 3 to 4%.

**Cause.** A server dropped large frames while its disk was behind, values while its disk was full, and messages while too many waited for its time bound.
Every other message is sent again, but an offer is not, and its writer may take no other tag until it has a verdict.

**Fix.** All three places now decline an offer that they drop (`Shard.Drop`), as a member that can't vote always did. That is safe because a link delivers a message at most once.
It costs one small message for each dropped offer.

**Test.** `TestThreeTimesCapacityOnUnevenDisksLeavesLittleUnknown`. In the simulator, half of the offers that are lost at random are now dropped this way.
