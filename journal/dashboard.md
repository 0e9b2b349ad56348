# The dashboard

It needs each server's latency and hot objects, and must cost the main job nothing.

**One sample serves both.** A top-k sketch would hash every name under the node's lock, and the metrics'
buckets are 41% apart, too coarse to compare with a floor. Instead each server keeps 512 requests a
second, drawn uniformly, for five seconds, and only while somebody has asked in the last ten. That costs a
request 1 ns while nobody looks, and 23 ns while somebody does (`BenchmarkNote`). An object needs three
sightings, so at 5,000 requests a second it shows from about 0.1% of a server's load. Reads that a
server makes for its watchers are counted, unless they wait for a change.

**Servers ask each other over the mesh.** Gossip would carry the figures all day for nobody. Having the
browser ask each server would need a route, a certificate and a token for each. The page's server asks
once a second and shows the previous answers, so a frozen peer delays nothing. With 60 real servers on
one overloaded machine, all 60 reported, and an overview was 21 KB and took 9 to 18 ms. It is made at
most every 400 ms, however many are looking, because it works out the plan under the node's lock.

**The floor is measured:** the round trip to the nearest majority of a typical shard's reachable copies.
It is right for five copies too, and rises when a region goes dark.

**The buttons are in no server.** `theseus dev` serves them, with the plaza, from ports of its own that
lead to whichever server works. At first the well-known ports belonged to the first server, and a button
that replaced it would have taken away the page and every command's default address.

**A move that has ended is shown for ten seconds more.** `TestPages` failed once, waiting for a move to appear: 2,048 nearly empty shards had gone in about a second,
and the page looks twice a second. Either it missed them, or it showed them too briefly for the test to see; a person would have fared no better. Giving the test more shards had
only widened its margin. The page now also lists each server that holds fewer shards than it did ten seconds ago, however short the move. The server
can't do that for it, as the one that is being replaced may be the one that it was asking.
The line misses moves made while the tab is hidden, and if the page switches to a server whose news is older, it can name the wrong giver for those ten seconds.
It also lets `TestPages` pass with no live flow, so `TestOverviewNamesAMoveUnderWay` now guards those.

## History

**The problem.** The page showed only the last five seconds, so an operator who came a minute after a death saw nothing of it.

| option | verdict |
| --- | --- |
| Keep the history in the browser | Not built. It shows nothing from before the page was opened, which is the whole problem |
| Every server sends its figures to all the others, all the time | Not built. It would keep a link open between every pair of servers, for a page that is seldom open |
| Each server keeps its own, and sends it when a page asks | **Chosen.** A history is 180 steps of three numbers. The cost is that a server takes its figures with it when it goes |

The sampler now always runs, which removed its on and off states. Histories hold ages instead of times, so a wrong clock can't shift one.
