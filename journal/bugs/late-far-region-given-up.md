# A home that was set in a cluster of one region gave up its far copies at a short cut

**Fixed.** It risked data. `TestAFarRegionThatCameLaterIsWaitedForLikeAnyDarkOne` failed before.

A space that survives a zone was made while its home was the only region. A second region came, and took the far copies. Its server was then killed, and 40 s later every copy was at home, though the manual said that this never happens.
When such a region returns, it drops its copies and is sent the whole space again. A home that was destroyed meanwhile would lose whole shards, and not only its last writes.

Both the planner and the choice of stand-ins took "no far region on record" to mean "no copy outside the home". They now go by where the missing server was.

It is waited for as long as any dark region is, 15 minutes, and not for ever. An operator who has lost the only other region moves the space to the same home to get its third copy back, and that leaves the same record.
A server that joins during the cut has never seen the far one, and takes it for a dead neighbour. In one run it brought one far copy of six home. So the manual says to set the home again once there is a second region.
