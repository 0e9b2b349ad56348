# After a full stop, doubt about the time stopped updates in shards that had their majority

**Fixed.** Failed calls. Found by a tester of the fixes.

**How it showed.** Nine servers stopped, and the three that held an object came back with right clocks. Adds to it were refused, and so were reads of objects with a time to live.
The same happened when all of three servers came back with clocks 1.5 s apart. Plain calls worked, and no answer was wrong.

**Cause.** [Confirming the time](../clocks.md#what-it-costs) needs clocks that agree and are a majority of most shards. Every update waited for that, because its id and its ballot are dated, and a date in the future blocks its object.

**Fix.** An unset clock shows the saved time, which is never in the future. So after 4 s of doubt, an update that gives no time to live goes on by that clock.
If the sequencer finds that the object has an expiry, it changes nothing. No answer of such an update depends on the time, and the clock's later jump is one that updates already survive.

**What can't be automatic.** An object with a time to live needs the true time. To the three servers, the first case looks just like [fast ones that start first](clock-fast-pair-takes-cluster.md), which lost data.
In the second, at least two clocks are wrong, so the middle one may be too. To run on from the saved time would show objects after their time, and to catch up later would end early whatever was dated meanwhile.
So `theseus confirm-time` takes an operator's word, if the operator's clock and the server's agree. It begins a new [line of time](../clocks.md#lines-of-time).
A recovery needs no such word, since the survivors are then the quorum.

**Cost.** One more call for operators. In doubt, an update ends as unknown and not as unavailable if only another member knew of the object's expiry.

**Test.** `TestAShardThatIsWholeTakesUpdatesWhileMostAreDown`, `TestAColdStartWithScatteredClocksTakesUpdates`, `TestDoubtThatLastsStopsOnlyTheUpdatesThatMeetAnExpiry`,
`TestAnOperatorsWordStandsInForAQuorum` and `TestARecoveryEndsWithAConfirmedTime`. The simulator's seeds with clocks in doubt have such updates too.
