# One client's concurrent reads of a place starve each other

**Open.** Failed calls. Found by a tester of the clients.

**How it shows.** With no fault, twelve callers share a client that is 80 ms from its quorum, and each reads one small place. Names there come and go 200 times a second.
In Go, 7 to 10% of the reads fail after 5 s, and in TypeScript about 1%. With a client each, none does. No answer is wrong.

**Cause,** by reading. A dropped first state [holds back](client-watch-starves-place.md) writes, events and pages, but not other first states. Each that is shown puts the others in doubt of every name that came or went in between, and they ask again.

**Tried.** A first state waited for the holds of older readers. The readers then only took turns: 8 and 16 of about 90 still failed, and most of the rest took over 2 s. It was not kept.

**Not tried.** Callers of one prefix could share the next state that is asked for after they began. That changes when all three clients show an answer, where earlier changes have given wrong ones.

**Test.** `TestOneClientsReadsOfAPlaceDoNotStarveEachOther` in `test/faults`, an expected failure, for Go.
