# A far copy that has just left can't take its seat again

**Open.** Failed calls. `TestALeaverIsTheFarCopyAgainIfNobodyElseCanBe` shows it.

In a space that survives a region, a far copy hands its seat over, and its successor dies before it has caught up. The leaver [rightly keeps its copy](../far-copy.md), and a server with a removed copy can be neither a newcomer nor a stand-in.
If no other server is up outside the home, writes fail until one is. Nothing is lost. Three of 1,500 seeds with a homed space ended so.

The fix is to let a removed copy reclaim a seat, as one that was voted out does, with the same checks for a tombstone GC that it has missed.
