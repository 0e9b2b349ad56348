# An only heir that drained could not hand its shard to another region

**Fixed.** Stays down, with one copy on a server that is going. Found in the simulator, while trying a tester's lead.

**The lead.** After a recovery under `--survive region`, an heir's drain had exited 0 while its shard had one member. Did a second region have every write?
A scene drains an heir at home or abroad, at several moments, under writes and cuts. In 19 trials of 60 the drain did end so. Each time the one copy had gone to a server of the heir's own region, and no write had been acknowledged since the recovery.
In the other 41, two regions had the last write. So that drain costs no region, and is left as it is. The first two drafts never reached the case, as the shard grew before any plan had the drain. Slowing the copies did.

**What it showed instead.** With the heir at home and a server abroad, the drain never ended, the shard never grew, and it took no write.

**Cause.** A drain that would leave a shard without its majority is planned first, and the best seat was abroad. The newcomer refused, since all the members would then be in one region and the leaver in another.
That guard is for a shard that has two regions. And the plan did not know of it, so it repeated the move in place of adding a member.

**Fix.** The guard lets an only member hand over. Its copy is still kept until a second region has it. And the plan no longer makes a move that the guard would refuse (`confines` in `core/placement/home.go`), so it goes on to the next rule.

**Tests.** `TestAnHeirsDrainCostsNoWriteARegion` and `TestNoPlanTakesAShardThatSurvivesARegionIntoOne`.
