# A put that was given up made the one before it unknown

**Seen** in `TestTwoOfFiveDyingTogetherFailNoOperation`: one put with a generous deadline ended as unknown after 95 ms. Its client's next put of that object had timed out after 14 ms.

**The cause.** A put whose attempt has done nothing shares its follower's fate. The follower's request ended with its call, so nobody listened for the answer, and both were unknown.

**The fix.** A follower's request goes on until it has the turn, with the latest deadline of the puts before it. Its call still ends on time. Like a merged write, it is sent again only while it is in doubt.
The conformance rule *a follower that is given up fails no earlier put* failed in all three clients before.

**Not chosen:** letting no put follow one with a later deadline. That is simpler, but a cancellation has no deadline.
