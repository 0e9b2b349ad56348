# A client with no server didn't try one that it had lately lost

**Fixed.** Failed calls. Found by a tester, by reading.

**How it showed.** Against scripted servers: a client lost its connection to one, and then the other failed. Its target named only the second, which it dialled for four more rounds while the first was well.

**Cause.** A server that was lost is avoided for 8 s, or until a search's fifth round.

**Fix.** While a client has no server, each later round ends with those that it avoids, if no attempt to connect to them has failed.

**Weighed.** To try those with one failed attempt too would have a short outage mark every server as retired. They still wait for the fifth round.

**Test.** "a server that was lost is better than none" in `TestRules`, with a mutant for each client.
