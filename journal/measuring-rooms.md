# Measuring rooms, reboots and evictions

The benchmark timed calls. A live room's figure is something else: how late a watcher sees each frame. Sick servers and reboots also needed events, and a verdict on who lost seats.

## A frame's delay

A watch skips values, so timing only the values that arrive would flatter it: a watcher that sees one frame a second could look prompt. Every frame therefore counts, until it or a later one is seen.

| option | why not |
| --- | --- |
| Put the time in the value | It says nothing of the frames that were skipped |
| Log every write and event, and join them afterwards | A room of 200 at 30 Hz makes 1.2 million pairs a second |
| **Derive each frame's time from its number** | Chosen. A watcher keeps three numbers for each object, and needs nothing from the writer's machine |

The ball's frames stay due while it changes hands. That charges the handover to the system, as a player would.
A pair counts as the visitors' if either end is one. Otherwise four visitors among 200 would write 2% of what headsets see, and so set the headsets' p99.

## Checking the order

The Go client has no put that returns at once, so each frame has a goroutine, and two of those can start out of order. A rule that numbers only rise would then blame the system for the generator.
Each frame carries the number up to which its writer's puts had succeeded. Seeing one of those after it is a violation, and seeing a frame that overlapped it is not.

## A first run

Six servers and the generator shared two cores of a busy machine, for 12 s, on the clients and protocol of `c008a149`. It is one run, and shows only that the benchmark sees what a game's developer had seen by other means: 6 to 12 updates a second, 130 to 250 ms late.

| between headsets | written a second | seen a second | delay p50, ms | p99 |
| --- | --- | --- | --- | --- |
| poses in region a | 30 | 19.4 | 122 | 159 |
| the ball in a | 60 | 8.8 | 207 | 533 |
| poses in region c | 60 | 11.7 | 213 | 264 |
| the ball in c | 60 | 3.9 | 404 | 1,098 |

Zones, homes, trades and logs are left out until the product has them, so a file that names them is refused.

## Reboots and evictions

A `reboot` removes the witness and the vote file, which is what makes a server catch up from every member. It doesn't drop unsynced writes; the fault tests do that on real volumes.
The run asks who is waited for only if the workload restarts servers, since sixty machines asking twice a second would change the main job.

`evicted` goes by the seats that `status` shows, and not by the servers' own verdict, so that it can show a verdict that did nothing. It uses a quarter of the region's mean rather than zero, as a fault can end before the last handover does.
