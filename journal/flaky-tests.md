# Tests that failed now and then

**The problem.** Of 29 whole runs of CI after `a7246072`, 20 failed, most for one job. Fourteen of those had found a bug in the product. So one pass says little, and a failure is more likely a bug than noise.

**The method.** Each test ran many times, with several processes for each core, and each was frozen for 20 to 300 ms about once a second. That came to 417,000 runs of unit tests and 1,778 of the short fault tests. The long forms, `outside`, `security` and `e2e` were left out.

| test | at fault | cause | before | after |
| --- | --- | --- | --- | --- |
| `TestNothingIsReceivedInAPauseNorSentInAStall` | the product | `flush` looked for a stall, and took the queue later. It now looks under the queue's lock | 9 of 5,144 | 0 of 9,926 |
| `TestARenewalNamesTheVersionBeforeIt` | both | [A server refused a space just after `init`](bugs/space-refused-just-after-init.md) | 74 of 100, provoked | 0 of 100 |
| `TestASurvivorThatWasDownGivesAWholePlaceAtOnce` | the test | It killed the survivor before its copy was synced | 27 of 78, provoked | 0 of 40 |
| `TestAnAdvertisedNameIsFollowedOnlyToItsOwnServer` | the test | It put the resolver back while a probe could still read it | 8 of 1,337 | 0 of 1,396 |
| `TestGarbageIsCollectedOnlyOnceItFillsTheRoom` | the test | It wanted a collection to end, and not just begin, during its allocations | 24 of 814 | 0 of 678 |
| `TestACutOffRegionMovesNothingWithFiveCopies` | the product | [A plan that was a moment old](bugs/stale-plan-takes-seat-behind-cut.md) | 7 of 26 | 5 of 24, all starved |
| `TestACrowdSpillsToRelays`, with `-race` | the product | Relays invited clients to a holder at a rate alone, so the slower it was to say that it was full, the more came. Each now sends at most its share of 512 in 30 s | 1 of 8, four at once on six cores | 0 of 8 |
| `TestPlaceWatchersOnlyGoForwardAndEndUpToDate` | the test | No watcher took anything during its last 3 s, and a place checks only every 2.5 s while all are behind. With two reads of up to 0.3 s, that is over 3. The test now ends in two ways: one watcher goes on taking for 3 s, or none does for 3.5 s | 8 of 1,388 | 0 of 3,600 |

On far more crowded cores, the crowd's test also counted clients that dialled again after timeouts, which was [a bug of its own](bugs/starved-clients-redial.md). Its two rates come from builds that differ in that fix too.
