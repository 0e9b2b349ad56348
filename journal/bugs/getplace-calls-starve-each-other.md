# One client's concurrent reads of a place starve each other

**Fixed.** Failed calls. Found by a tester of the clients.

**How it shows.** With no fault, twelve callers share a client that is 80 ms from its quorum, and each reads one small place. Names there come and go 200 times a second.
In Go, 7 to 10% of the reads fail after 5 s, and in TypeScript about 1%. With a client each, none does. No answer is wrong.

**Cause,** by reading. A dropped first state [holds back](client-watch-starves-place.md) writes, events and pages, but not other first states. Each that is shown puts the others in doubt of every name that came or went in between, and they ask again.

**Tried.** A first state waited for the holds of older readers. The readers then only took turns: 8 and 16 of about 90 still failed, and most of the rest took over 2 s. It was not kept.

Then a new reader waited for those holds before it subscribed, in the hope that readers who ask together get one state. That failed too: 5 to 12 of about 120 reads timed out in each of three runs, and over half took more than 2 s.

**Fix.** Two reads of a prefix may begin together. Callers that come while either is under way share one read, which begins when both have ended, and so is fresh for them all. What is shown, and when, is decided as before.
The limit counts the reads begun, not those running, or a chain of quick ones could still starve a slow one.
In two runs the twelve callers made 379 and 390 reads. None failed, or took over 2 s.

**What it costs.** A third caller waits for the reads under way. Readers of different prefixes that overlap [came to share later](overlapping-places-starve.md).

**Tests.** `TestOneClientsReadsOfAPlaceDoNotStarveEachOther` in `test/faults`, for Go, and "a crowd of readers shares a place's next state" in `TestRules`, for all three.
