# A backlog that is over a connection's bytes, or a token's rate, is refused in part

**Open.** Failed calls. Found by the outside review.

**How it shows.** This is what remains of [an earlier bug](client-death-fails-backlog.md). Calls pile up behind a frozen server, and the client sends them to the next.
If they come to over 16 MiB, or are more than the token's rate allows at once, some end as unavailable although a quorum is up. Those have had no effect.

**Cause.** A client that is catching up keeps to the server's limit on requests, but not to its other limits. Each refusal draws on the retry budget, which allows ten.

**Tried.** Nothing for these two limits.

**Not tried.** Counting bytes too, which wouldn't help reads, since their sizes aren't known beforehand. Or sparing the budget while a client catches up, at the risk of adding to a real overload.

**Test.** `TestABacklogKeepsToTheNextServersBytesAndRate` in `test/conformance`, an expected failure. It has the Go client read from scripted servers that imitate the two limits. The other clients follow the same rule, and aren't run.
