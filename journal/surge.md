# A surge during a drain

**The problem.** At ten times the load, a cluster served about half of its capacity, and [a drain beside an overload could miss its notice](starved-servers.md#a-drain-in-an-overload).
[The ration of large writes](overload.md#large-writes-that-cost-too-much-to-refuse) doesn't cure it, since most of these calls are reads.

## Where the rest went

Six servers shared one core, with data in memory and no TLS, and 500 clients had three more. They carried about 8,000 calls a second. Other work was using the machine, and each figure is one run.

- **Turns took too long.** A turn starts up to 256 calls, which is 10 ms on a whole core, and many times that on a sixth of one. Pings went unanswered, and clients opened 160 to 240 connections a second. Their writes were then sent again.
- **The drain waited for turns.** Its scheduler allowed 100 to 240 MB/s, and mostly had nothing waiting. It copied 7. So no rate could have saved it.
- **Refusals.** At 20,000 calls a second, servers refused about seven attempts for each that they served. Writes were refused less than reads, and cost more.

## The changes

1. **Short turns** (`admission/turn.go`). A turn of over 50 ms makes the next start fewer calls, so copying and peers' messages go first.
2. **A window in the Go client** (`client/window.go`). A server that is short of CPU, and has lately refused a call, now says so on every refusal. The client then sends about 1.2 calls for each that is served.

| prototypes, in which turns were always short | 20,000 a second for 8 s, no drain: served a second; unknown | 12,000 for 30 s, and 150 MB to drain: served; the drain |
| --- | --- | --- |
| before | 4,370; 1,700 | 2,355; **missed** |
| short turns | 6,450; 1,174 | 3,688; 22.4 s |
| the window | 5,680; 1,188 | not run |
| both | 7,520; 7 | 4,899; 21.3 s |

*Served* goes by when a call was due, so it includes the queue that is left when a surge ends.

## What failed on the way

- **Turns that are always short.** Long turns share system calls, and so raise capacity. With 5,200 calls a second and a drain, two runs failed 3,470 and 35,040 calls, where two without failed none.
  Turns are now short only once a limiter is refusing for want of CPU, or while a newcomer's pace would not end a drain by 25 s of its 30 (`node/drainpace.go`).
- **A turn of 100 ms** served 4,470 a second and drained in 25.6 s, against 5,345 and 23.0.
- **The window in place of the bound on large writes' bytes.** The short overload test's goodput was 2,227 and 2,301, against 2,718 and 3,390. Both bounds stay.
- **A narrow window looked like a cut-off server,** we infer: a client leaves when calls fail and none succeeds meanwhile. It no longer does so within 2 s of such a refusal. The crowded runs were too noisy to show what that gains.
- **A hiccup looked like an overload.** At first a server said `overloaded` whenever requests had lately waited for its processors, as they do after a pause of 300 ms.
  Writes whose tag ranges had run out in the pause carried that word, so their clients failed other large writes unsent. Now the server must also have lately refused a call.
  At half of capacity, `TestHiccupsAtHighLoadRefuseNothing` had 63, 2 and 0 failed calls before, and 229 of 754 such answers had the word. Five runs after had no failure, and none of 819 had it.
  Those five measured a lower capacity, 5,400 to 7,800 a second against 6,900 to 9,200, on a shared machine. The figures below are from before this rule.
- Five more runs of the first scene are void, as the generator was 4 to 14 s late. They were to compare turns of 25 and 100 ms, and a slower growth of the window.

## What it gave

[In turn with the build before](../results/upkeep.md#ten-times-the-load-during-a-drain), on two cores, the surge's 35 to 43% of capacity became 60 to 72%. With no drain it is 72 to 85%.

**A drain's pace.** On one core, with 5,200 calls a second and about 230 MB to drain, the build before missed its notice and failed 31,450 calls. This one took 27.0 s and failed 34,030. That is one pair, with both rules in force.
On two cores neither build missed, and the drain took 21 to 23 s against 24. Nothing was run on sixty machines.

**The short overload test** passed both times alone, as before. Beside two other copies on four cores of a busy machine, goodput fell under a third of capacity in two runs of four, and in three of four before.
Such runs also mismeasure capacity: one of the old build's failed to recover, and two with short turns refused nothing.

## Left

- The TypeScript and C# clients have no window. Headsets gain only the short turns.
- The ration for HTTP and Redis has unit tests, and was not run in an overload.
- Writes are still refused less than reads. We did not try to even that out.
- A newcomer that is late gives up its own calls. It can't shed its part in other servers' writes.
