# A client stranded its calls at a cut-off server that it had just left

**Fixed.** Failed calls. Found by the outside review.

**How it showed.** One server of six lost its peers, but not its clients. Routing clients' calls waited there until their deadlines.

**Cause.** A connection that had been retired, as when the shard map drops its server, was never judged stalled. A link that had stalled was also made again at once, and each alarm doubled the wait for the next, until that was longer than a call's deadline.

**Fix.** All three clients watch retired connections too. A routing client stays away from a server that has stalled for 8 s. And alarms don't lengthen the wait for a stall while another connection is serving calls.
With the first part alone, six runs of nine on starved cores failed one to eight calls. With all three, none did.

Advice from the server was tried too, but a server takes too long to conclude that it is cut off.

**What it costs.** For 8 s after a stall, that server's share of a routing client's calls is relayed.

**Tests.** `TestAServerThatIsCutOffFromItsPeersFailsNoCall` in `test/faults`, and "calls don't stay at a server that has been left" in `TestRules`.
