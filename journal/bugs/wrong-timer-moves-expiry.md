# A timer that is a little wrong moves an expiry

**Open** if the client retries a misdated write, and otherwise fixed. Wrong answer. Found by the developer of the cluster clock, by reading.

**How it shows.** Both of one machine's clocks leap by under 3 s, or stop. Until its next pongs that server dates objects and judges them by a time that is out by as much.
A leap ended anyone's lock early. After a stop, the server's own puts go early, and it shows objects late.

**Cause.** A process can't tell a leap from being scheduled late, and believed any gap of under 3 s. It can't tell a stop from nothing at all.

**The fix for leaps** (`core/clock/late.go`). The clock beats four times a second. After a gap of over a second it stays set, but is unconfirmed until it has readings that were asked for since:
agreeing ones from the majority of some shard, or one from every linked peer. Older readings are offsets from the timer, so they bear out any leap. A leap within the tolerance between clocks, a second, is still believed.

Disaster seed 8000001008 failed when this was first built. No clock was late in it at the time: the seed had taken another course, into [a bug of its own](fast-newcomers-outvote-the-time.md).

**Cost.** An idle server wakes four times a second, not once. After a freeze of 0.75 to 3 s, writes and calls with a time to live can wait a round trip, as they did after a longer one.
On three real servers 40 to 120 ms apart, 30 freezes of 1.2 to 2.4 s failed none of 90 waiting calls: of one server, of all, and of one beside a silent member. The median wait after waking rose from 0.09 s to 0.13 s.
A leap itself can't be staged on a real process, so only the simulator shows the gain.

**Tried.** A member doesn't answer a sweep that is over 250 ms ahead of its own clock. The scenes of horizons pass with that. But a read at the fast server then deletes the object by an update, and a stopped server still dates its puts early. It was not kept.

**The fix for stops** (`core/clock/stamp.go`). This entry first said that a stop needs a round trip before each date. But every call hears a quorum before it ends, so the check can come afterwards.
A link's data follows a stamp of its sender's confirmed time, which is at most 50 ms old. A delay only makes a stamp older, so one that is over a second ahead shows a wrong clock. The receiver then does as after a late beat, before it takes the data.

- A read is judged after its answers, so it waits for the time or goes to another member.
- A write has been dated and stored by then, and ends as unknown (`node/overtaken.go`). So does an update that shows a value which was overdue by the stamp.

Three things were missing from the first design:

| what | why |
| --- | --- |
| Readings count too | On an idle link a ping goes out with the write, and its pong needs no sync. The clock was then right again before any stamp came |
| A peer that stays ahead is checked once | Otherwise a region that had drifted behind a cut would keep right clocks in doubt |
| The answer says `misdated`, and our clients make no retry | They take their estimate of the time from a refusal, so the stopped server's clock dates their attempt. A retry would find it on record, and report a success |

A stamp in every turn of the loop was the plan. One in 50 ms does as well against a tolerance of a second.
To have members refuse a write whose stamp is old was not built. It would fail writes on slow links, and the stopped server's own copy would keep the date.

**Cost.** A frame pays one comparison, and a busy link 18 bytes twenty times a second. Sending a frame of 64 bytes took 1,025, 1,089 and 1,141 ns, against 1,020, 1,029 and 1,125 without, in turn on a busy machine.
Writes with a time to live that are under way also end as unknown when the whole cluster clock steps forward, or when a peer that is sure of a later time is first heard.
A server of `423a2fdf` closes a link at a frame that it doesn't know, so the greeting says who takes stamps.

**What no stamp shows.** A stop of under a second, one of a whole majority, or one beside peers that lack the time. And if the `misdated` answer is lost, the client's retry succeeds. Only a round trip before each date would cover that.

**Tests.** For leaps, `TestASmallLeapOfBothClocksEndsNoLifeEarly` in the simulator, `core/clock/late_test.go`, and three planted bugs.
For stops, the scenes `TestAServerWhoseClocksStopped…`, `core/clock/stamp_test.go`, `mesh/stamp_test.go`, five planted bugs, and a rule of the conformance suite. A stop can't be staged on a real process, and the random seeds have stamps but no stops.
The scenes replace `TestATimerThatIsALittleWrongHasNoConfirmedTime`, which wanted a server to notice a stop with no input at all.
