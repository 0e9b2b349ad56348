# A far copy that had just left couldn't take its seat again

**Fixed.** Failed calls. `TestALeaverIsTheFarCopyAgainIfNobodyElseCanBe` shows it.

In a space that survives a region, a far copy hands its seat over, and its successor dies before it has caught up. The leaver [rightly keeps its copy](../far-copy.md), and a server with a removed copy can be neither a newcomer nor a stand-in.
If no other server was up outside the home, writes failed until one was. Nothing was lost. Three of 1,500 seeds with a homed space ended so.

The plan was to let a removed copy reclaim a seat, which needs new changes of role. None was needed. A member that is asked for a refresh while no far copy is up proposes the same members, with the silent one marked as the leaver's stand-in.
The leaver is then voted out, and reclaims as usual, with the check for a tombstone GC that it has missed. No safety rests on a mark, so no model changed.

That first fix failed on real processes, where some shards took no writes in most runs. The home's members answer a refresh within milliseconds, and the leaver then never asked them again. The test had lost every request until after the death.
The leaver now asks all members for as long as one that it awaits is down. In four runs on a busy machine, writes with a deadline of 3 s then failed only if they began within 4 s of the death. Before, they still failed after 65 s.
