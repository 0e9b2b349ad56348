# After a slow spell of the network, objects outlived their time by over a second

**Fixed.** Wrong answer. Found by the outside review.

**How it showed.** Just after round trips of 3 s had ended, 106 of 1,195 objects were read over 500 ms after their time, the latest by 1.3 s. Every clock was right.

**Cause.** A time to live counts from the tag, which is dated half a round trip ahead. The measured round trip was stale.

**Fix.** No guess is dated more than 200 ms ahead (`timing.TagLead`). That goes for every write, since a later one with a time to live must take a higher tag.

**Cost.** Where an offer takes over 200 ms to arrive, it loses more often to a rival's, and its write takes a second round trip.

**Test.** `TestAStaleRoundTripStretchesNoTimeToLive`.
