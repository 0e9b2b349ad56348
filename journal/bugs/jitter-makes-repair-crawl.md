# Jitter between regions slowed a dead server's repair to 1 MB/s

**Fixed.** A broken promise. Found by an outside tester.

**How it showed.** With 60 ms of jitter, in an idle cluster, a stand-in had under half of its 200 MB after 51 s. Without jitter it took 8 s.

**Cause.** The latest round trip, less the quickest ever, was taken for a queue in the server's link. Each false alarm halved the rate of copying, and only a drain's deadline outranked that.

**Fix.** Two things, of which the first is the rule.

- The deadline of any shard that has lost a copy, or is about to, outranks the link (`deadlines.firm`). Evictions wait in the same line, so their rate is then added, or they would take the repair's.
- A queue is measured by the least of five round trips, less their spread. In a unit test with 60 ms of jitter, false alarms fell from 725 in 1,000 to under 10. This is for balancing and evictions, which still yield.

**Cost.** Repair fills a link that can't carry a server's data in 6 s, as it did at `c008a149`. That build's p99 was then [1.6 to 2.9 s](../copying-and-clients.md#repair-that-filled-the-link) on 100 Mbit/s. A tester of the fixes saw a p99 of 2.5 s, and no failed call, on links of 20 and 100 Mbit/s.
A real queue is noticed about half a second later.

**Tests.** `TestARepairsDeadlineOutranksTheLink`, `TestJitterIsNoQueueAndHidesNone`. `TestOnlyADrainsDeadlineOutranksTheLink` required the old rule, and is now `TestOnlyAFirmDeadlineOutranksTheLink`.
