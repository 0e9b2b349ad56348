# One token's nested place watches made a server refuse everyone else

**Fixed.** Security. Found by the outside review.

**How it showed.** A token watched 900 nested prefixes, and made 500 puts a second that all of them covered. A third of a bystander's puts failed. Deletes of fresh names did the same.

**Cause.** Each place follows and reads every change, and checks its whole index from time to time. A token paid only for what it was sent.

**What wasn't enough.**

- *Don't follow a place while all its watchers are behind, and cap all places' reads at 25,000 under way.* Both are kept. But 900 places could still each fetch a page of 256 KB of names at once.
- *Have a place pay for its last look before it takes the next.* The first round alone took the server to 1.2 GB, and over half of the puts failed.

**Fix** (`watch/sponsor.go`). Each look at a place has a sponsor, one of its watchers in turn, who is charged for its names and reads on a meter of eight times `requests_per_s`.
A place waits while none can pay. A look that may bring a whole page also needs one of its sponsor's 32 turns, since it is charged only when it is over.
In the same attack the server stayed under 260 MB and used 0.7 of a core. No put failed, even with three busy loops on the three cores.

**Cost.** By default, the places that only one subject watches get about 14,000 changes a second between them at each server, which is near what its byte rate allowed anyway. Beyond that they skip to later values, and are late.
A place that others watch too goes on at their expense.

**Test.** `TestNestedPlacesFailNobodyElse` in `test/security`, with `-full`, and `TestOverlappingPlacesAreReadOnlyAsFastAsIsPaidFor`.
