# A backlog that is over a connection's bytes, or a token's rate, is refused in part

**Fixed.** Failed calls. Found by the outside review.

**How it shows.** This is what remains of [an earlier bug](client-death-fails-backlog.md). Calls pile up behind a frozen server, and the client sends them to the next.
If they come to over 16 MiB, or are more than the token's rate allows at once, some end as unavailable although a quorum is up. Those have had no effect.

**Cause.** A client that is catching up keeps to the server's limit on requests, but not to its other limits. Each refusal draws on the retry budget, which allows ten.

**Fix.** A call that was waiting when its client left a silent server, or found the next, goes on after the budget is spent. It waits a random part of a second each time, which spreads the backlog until it fits.
Counting bytes wouldn't help reads, whose sizes aren't known beforehand. Sparing every call for some seconds would add to a real overload, whereas the backlog is finite.

**What it costs.** Two more requests a second for each such call, until its deadline. For 600 reads, the scripted server refused about 500 requests at the limit on bytes, and about 2,200 at a rate of 100 a second.
A backlog that a token's rate can't clear within the calls' deadlines still fails in part.

**Test.** The two rules that begin "a backlog is spread" in `TestRules`, in all three languages.
