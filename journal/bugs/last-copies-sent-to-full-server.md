# A draining survivor sent its last copies to a neighbour with no room, and `recover` then never ended

**Fixed.** Lost data. Found by a tester of the operator's tools.

**How it showed.** Two regions of three were lost, and a survivor was drained beside an empty replacement. It sent half its shards to a neighbour whose disk was at 88%, and waited for ever once that was full.
When its notice ran out, 331 to 401 of 4,100 objects went with it. `recover` then waited for the same neighbour, in silence, and restarted no shard.

**Cause.** Keepers and heirs were chosen without regard to room. A target at its reserve dropped every page, yet answered each `Merge` with `Merging`, so the next was never tried.

**Fix** (`rescue/room.go`). A target at its reserve takes in no values, and doesn't answer a merge that it hasn't finished.

- A handoff then tries the next keeper. It ranks those that gossip calls full last.
- A recovery passes over an heir that is full and has left a merge unanswered, as it does a draining server. If no other can take the shard, it fails and says which server has no room.

Gossip alone doesn't change an heir: a full server's finished merges would be made again, and might fill the next one. A salvage may still use the margin, as there may be no other room for a last copy.
What is merged, and in what order, is unchanged, so the models are too.

**Cost.** No format or message changes. A target may fill to its reserve, and refuses puts until the recovery has let its partial orphans go. Passing it over takes about 2 s for each 32 shards.
Room for names is not considered, since a lack of it stops no merge.

**Tests.** `TestSalvageLeavesAKeeperThatRunsOutOfRoom`, `TestSalvagePassesOverASuccessorWithNoRoom`, `TestSalvagePassesOverAMemberWithNoRoom` and `TestSalvageSaysSoWhenNoServerHasRoom` in the simulator, and two planted bugs.
