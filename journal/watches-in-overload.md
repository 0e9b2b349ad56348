# Watches in an overload

**The problem.** With a few thousand watched rooms, a surge of 8 s became [an outage that didn't end](bugs/watched-places-prolong-overload.md). [Watched objects](bugs/watches-prolong-overload.md) did the same.
With gets in place of the watches, the same surge failed nothing afterwards.

A failing watch cost far more than a quiet one, in four ways that fed each other:

| | quiet | failing |
| --- | --- | --- |
| reads of an object, or checks of a place | one in 1.5 s | one in 100 ms, and eight checks at once |
| an index's requests to each member | one | one every 250 ms, for 2 s |
| after 2 s | | the watch ended, and its client moved with all its watches |
| at the next server | | a handshake, an index, and a read of every object |

And none of a watch's waits, indexes or pages passed the limiter, so it could refuse only the calls.

## The rule

**Failing never makes more work than succeeding.**

1. **A server tells an overload from a cut.** A failed read is *congested* if calls have lately waited for this server's processors, or if a quorum answers and they wait for a member's. Members already report that wait in replies and heartbeats.
2. **An overload ends no watch** (`watch/backoff.go`). The watch keeps what it has, and tries again after 1.5 to 3 s, with one read under way. Other failures back off from 100 ms, and still end it after 2 s, since another server may do better.
3. **Every read passes the limiter:** waits, follows, replays, indexes and pages too. One that waits on purpose gives its permit back as it starts. Only each server's watch of the revocations is exempt, since a ban must spread during the overload that its subject causes.
4. **A server that is behind doesn't repeat an index's requests,** as it already doesn't hedge.

## What was tried

Three servers had 0.4 of a core each, on a crowded machine. 2,000 clients watched 1,200 quiet rooms and made 300 calls a second, which took about 70% of the servers' CPU. The surge was 10,000 adds a second for 8 s.

| from 10 to 40 s after the surge | calls failed | succeeded | events | clients moved |
| --- | --- | --- | --- | --- |
| before | 9,032 | 8 | 0 | 11,289 |
| with the rule | 14 | 9,268 | 2,390 | 984 |

With 3,800 clients, at 91% of the CPU, 16 calls failed and 9,184 succeeded. The four parts were not measured apart. These other designs lost:

- **Only slowing the retries.** In the tester's trial that cured 3,000 watchers and not 3,800, because watches still ended and their clients moved.
- **A client that never leaves for an ended watch.** With slower retries it cured both. But a client that only watches would then stay at a server that is cut off, and old clients would gain nothing.
- **Ending a watch with the `overloaded` flag, so that its client stays.** Not built. It needs a change in three clients, and each new subscription would read its place again from nothing.
- **A price by size for pages.** Not built. A permit's weight is also its share of the queue's memory, so 64 waiting pages would have filled that. A page weighs as one read, and the value budget bounds its bytes.

## The cost

- In an overload a watcher's events can be 3 s late after each refusal, and nothing tells it so. A read of a place waits out its deadline, where it used to fail after 2 s.
- Backups' pages can be refused in an overload, as their other reads could.
- A plain call has a few more comparisons. In turn on a crowded machine, `three-servers --calm` took 158, 169 and 174 µs of CPU a call before, and 166, 174 and 179 after. Each run was as slow as the one before it or slower, whichever the build, so that drift hides any cost of under 3% or so.

## What is left

With 70% of the CPU in use, calls went on failing for about 10 s after the surge, and not 5. Clients also leave a server whose pings are late, and each one that moves brings its watches.
