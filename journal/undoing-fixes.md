# Does a fix's test fail without the fix?

The test of a cut WebSocket passed with its fix undone, so it guarded nothing. The question was whether that was one slip or a habit.

## The method

Of the commits between `0160ef0` and `c008a149` that changed both the product and a test, the latest 120 were shuffled with a fixed seed.
For each in turn, its changes to the product's Go source were reverted at `c008a149`, and the tests that it had added or changed were run once.
That went on until ten had been tried.

## The result

All ten were caught.

| fix | tests that failed |
| --- | --- |
| `528361f6`, a call that can't wait for a `GetMany` | `TestRules` |
| `dc181044`, a rescued copy's fence | `TestADamagedRecordOfAnUpdateUndeletesNothing`, and four more |
| `d1f86a77`, a lost proposal that is dated ahead | `TestALostProposalThatIsDatedAheadStopsNoUpdate` |
| `b83f0ed3`, overdue records | `TestRecordsAreRetiredThoughSweepsStayBehind` |
| `bff8d3ec`, a restore on a slow link | `TestARestoreThatKeepsFitsItsReadsToASlowLink` |
| `09b427cf`, alarms, slow tokens and fitful servers | `TestARoutingClientStaysAwayFromAServerThatRunsInFits`, `TestATokenSourceMayTakeLongerThanADial` |
| `ea73a8f3`, a hello in pieces | `TestAHelloInThousandsOfMessagesIsRefused` |
| `d235df1a`, a shard that has left the region | `TestARoutingClientForgetsAServerWhoseShardsHaveLeftItsRegion` |
| `2bf4b93a`, two heirs | `TestARecoveryWithTwoHeirsRetractsNoAcknowledgedWrite`, `TestARecoveryWithTwoHeirsServesNoOlderValue` |
| `b93af9d4`, sweeps at a full member | `TestSweepsDoNotYieldOnceAClientCouldTell` |

## What this doesn't show

Sixteen other commits were drawn and passed over: twelve no longer reverted cleanly, and four didn't build without their fix. So the sample leans to code that nobody touched again.
A commit was undone whole, so one that made several fixes counts as caught if any of them was. Only the Go side of a fix was undone.
The tests were not run again with the fixes in place; CI had passed them at that commit.
