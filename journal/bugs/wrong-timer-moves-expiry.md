# A timer that is a little wrong moves an expiry

**Fixed,** within the limits under "What no stamp shows". Wrong answer. Found by the developer of the cluster clock, by reading.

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

**Cost.** A frame pays one comparison, and a busy link 18 bytes twenty times a second. Sending a frame of 64 bytes took 1,025, 1,089 and 1,141 ns, against 1,020, 1,029 and 1,125 without, in turn on a busy machine.
Writes with a time to live that are under way also end as unknown when the whole cluster clock steps forward, or when a peer that is sure of a later time is first heard.
A server of `423a2fdf` closes a link at a frame that it doesn't know, so the greeting says who takes stamps.

**The fix for retries.** That left the wrong date on disk. If the `misdated` answer was lost, or the client was too old to understand it, a retry found the write and reported a success.
This entry said that only a round trip before each date would cover that. It was wrong for two of the three ways in which a write is dated.

| write | what checks its date before it is stored | cost |
| --- | --- | --- |
| A plain put (`register/dating.go`) | Its offer is marked `Unchecked`. A member votes only if the date is under a second old by its own clock. Otherwise it says so, behind a stamp. The coordinator then gives up if that stamp is ahead, and asks again if the link was only slow | None in round trips. One more record in the vote file. An offer that takes over a second to arrive costs two more round trips, and its value is sent twice |
| An update (`sequencer.lacksTime`) | The answers to its read come first anyway. The sequencer just hadn't looked at its clock again | None |
| A write in a place, at first | The sequencer has its versions cached, and stores its proposal at once. If it is the relay too, it first asks the nearest server anything | A round trip with no sync, and two small messages, for writes with a time to live only. It crosses regions only if the server is alone in its own. [Offers](../place-offers.md) have replaced it |

The stopped server's own vote was the hard part, since a retry adopts any guess that a member reports. That vote now counts as forgotten until it is checked, in the vote file and in a departure too.
Declining to vote and forgetting a vote were both safe already, so the argument for retries is unchanged. `spec/dating.pml` shows that the report must own up to the gap: one that only leaves the vote out gives a write two tags.
The price is that a coordinator whose put got no answer at all counts as missing in that put's inquiry, as one that has rebooted does, until [the retry has checked the date](ttl-put-unknown-after-one-death.md).
One scene showed it: the server was cut off, was voted out, and took its seat back before any retry had finished. Its stand-in's log then counted as missing too, and no retry succeeded. That [has been fixed](forgetful-leaver-counts-twice.md).

These were thought through, and not built:

| option | why not |
| --- | --- |
| A round trip before every date | A server can never rule a stop out by itself, so it would be every time. With one server to a region, that doubles a put with a time to live |
| Skip it when the client's `born` agrees with the server | Clients take their estimate from that server, and may run on its machine |
| The retry renews the life | It makes a second version, which breaks chains. A short life may have ended by then, and its lock have been taken |
| The retry doubts any date that is over a second old | That is most retries after a death |
| Members spread word of late stamps, and retries heed it | A late stamp is usually a delay. Only its sender can tell, and that one is often dead |
| The client compares the time left with the time elapsed | It is exact, but does nothing for old clients or HTTP |
| A place's sequencer puts off its own vote, and acceptors decline old dates | It would cost a sync in place of the round trip, which is better for a server that is alone in its region. It changes the pipeline of proposals, and [was built next](../place-offers.md) |

**What no stamp shows.** A stop of under a second, or one that the checking peer shares, or one beside a peer that lacks the time. The `misdated` answer stays for those: it still works if another member of the quorum is right.

**Tests.** For leaps, `TestASmallLeapOfBothClocksEndsNoLifeEarly` in the simulator, `core/clock/late_test.go`, and three planted bugs.
For stops, the scenes `TestAServerWhoseClocksStopped…`, `core/clock/stamp_test.go`, `mesh/stamp_test.go`, five planted bugs, and a rule of the conformance suite. A stop can't be staged on a real process, and the random seeds have stamps but no stops.
For retries, `…LeavesNoShortLifeToARetry`, of whose 24 cases 9 failed before, `register/dating_test.go`, `TestDating` in Spin, and seven planted bugs.
The scenes replace `TestATimerThatIsALittleWrongHasNoConfirmedTime`, which wanted a server to notice a stop with no input at all.
