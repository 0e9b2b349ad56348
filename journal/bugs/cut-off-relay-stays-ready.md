# A server that only relays stays ready while it is cut off from all the data

**Open.** Failed calls. Found by a tester of lists of regions.

**How it shows.** It stayed ready for the whole 30 s of such a cut. Cut off wholly, it took 10 to 13 s to say so, and not 2 to 3. That was in 4 of 4 runs.

**Cause.** By reading: `CutOff` goes by heartbeats, and a server with no shard exchanges none. That leaves gossip, which other relays keep alive.

**Proposed fix.** Judge reach by the probes and links that every server has.

**Test.** `TestARelayThatIsCutOffFromAllTheDataIsNotReady` is expected to fail.
