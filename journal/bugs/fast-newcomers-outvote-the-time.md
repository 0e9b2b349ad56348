# Fast newcomers outvoted the servers that had had the time

**Fixed.** Lost data. Found by the simulator.

**How it showed.** Disaster seed 8000001008, with [the check of late beats](wrong-timer-moves-expiry.md) as it was first built. Every server was suspended, and the time was in doubt. Three newcomers joined, whose wall clocks were an hour fast,
and a recovery gave them two seats of three. They set the time 17 s further on than it was, against three running servers that remembered it. An object could then go 4.4 s early.

**Cause.** A server with an empty disk has no reason to doubt its wall clock, so its claim was sure. Two such claims were a quorum. Seats are given out during a doubt too, so that was a majority which the cluster had made itself.

**Fix.** Once it is known that the cluster has had a time, a newcomer's claim counts only as far as a sure server that has had the time bears it out. That was already the rule for a clock that had been fast (`sureClaims`).
Otherwise every member must be heard, with wall clocks that agree. If they are all heard and one differs, `status` now says that the clocks disagree, and not that servers are missing.

A tester of that fix found that one restart undid it, on real servers: a lock of 1,800 s went to a rival after 35 s. The newcomer had saved the lower bound that it had heard as a time of its own, since zero stood both for "confirmed" and for "never". It now saves `neverSet`.

**Cost.** If newcomers take most seats during a doubt, and the others' clocks are slow or unsure, the doubt lasts until all the members' clocks agree, or an operator confirms the time.

**What stays.** Fast newcomers that hold every seat are believed, as every member's clock is.

**Test.** `TestFastNewcomersOutvoteNoServerThatHasHadTheTime`, and a planted bug.
