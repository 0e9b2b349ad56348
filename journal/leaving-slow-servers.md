# When a client leaves a slow server by itself

**The problem.** Servers judge each other, and a sick one tells its clients to move. But it may be too sick to say so, or slow only towards its clients. A client left a server only if that was silent, or served nothing for 1.5 s.
One that answered every call after 1.2 s kept its clients for ever.

**What a client can't tell.** Slow answers may come from its server, from an overloaded region, from a contended object or from its own link. A move helps only in the first case. In the second it adds handshakes, and in the last it fetches every watched place again.

| option | verdict |
| --- | --- |
| compare with the client's own usual latency | a client that starts at the slow server has none, and the average follows the slow answers within a few calls |
| count slow answers as failures, under the bound on hops | that allows two hops at once, which in a region of two ends abroad. And the server is avoided for 8 s, after which the ranking brings the client back |
| probe another server beside this one | the best evidence, but it doubles the connections just when the cluster is slow |
| **an absolute bound, and a move that is cheap if it is wrong** | chosen |

These were reasoned out, not built.

**The rule.** Five answers in a row that each took a second, over at least 3 s. A stall that releases many answers at once doesn't span that.
The client then moves as it does for a drain, so no call is cut off. It does so only if its region has another usable server, at most once in 30 s, and avoids the slow one for a minute.
If frames were arriving for half of the time, its own link is the cause, and it stays.

**What it doesn't cover.** A server that is slow by less than a second, a client that only watches, and a routing client's links. Those wait for the servers' verdict.

**Tests.** The three rules on slow servers and links in `TestRules`, each with mutations that it must catch.
