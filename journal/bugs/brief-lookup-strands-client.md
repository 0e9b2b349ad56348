# With a slow lookup, clients behind forwarded ports stayed at a cut-off server

**Fixed.** Failed calls. Found by a tester of fixes.

**How it showed.** Clients could reach servers only through forwarded ports, and their stable name took 0.8 s to look up. One server of five was cut off from its peers, and 19 and 25 of 4,000 puts failed.

**Cause.** A search's first round gives a lookup 200 ms, and then tried only the advertised addresses, which were out of reach. A flight from an impaired server has only that round.

**Fix.** In all three clients, the latest result stands in for a lookup that is late. The lookup goes on, for the next search.

**Cost.** That round may dial addresses that the name no longer lists.

**Test.** "the last lookup stands in for a late one" in `TestRules`, with mutants.
