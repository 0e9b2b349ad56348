# After two seconds of congestion, clients went on redialling and failing calls

**Fixed.** Failed calls. Found by a tester, after [the run on sixty machines](../runs/full-size.md) had shown such a storm.

**How it showed.** 600 clients with TLS filled 80% of a link, which narrowed for 2 s. They failed 13,000 to 19,000 of 72,000 calls, and in a longer run had not recovered after 120 s.

**Cause.** A late ping discarded the connection and its calls. Slow answers began a search that ended only in a move. The handshakes timed out in the same queue, and kept it full.

**Fix.** [Only another server's answer](../starved-clients.md#a-congested-link) proves a server silent or slow, in all three clients and for routing links.

**Cost.** A routing link's calls move one ping later. A client that has blamed itself leaves no slow server for 30 s, or [for 10 s after a take-back](slow-server-behind-balancer-keeps-clients.md).

**Test.** In `TestRules`, each with mutants: "a silent server that answers first is taken back", "a slow server is kept if none is quicker", "a link outlasts its client's own silence" and "a silent link is left once another answers".
