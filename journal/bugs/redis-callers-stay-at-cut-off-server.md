# Redis callers stay at a server that is cut off

**Fixed.** Failed calls, beside a healthy server. Found by an outside tester.

**How it showed.** A server lost its peers, but not its callers. `/readyz` was 503. A minute later each command still waited 5 s for `UNAVAILABLE`, and `PING` gave `PONG`, so no pool dropped the connection.

**Cause.** A balancer places only new connections, and only `/readyz` asked whether the server was cut off.

**Fix.** Two to three seconds after `/readyz` has failed for that reason, the server closes its Redis and HTTP connections, each once its calls are answered. The tester's client then reached the neighbour 5 s after its server was out of the balancer.
A later Redis connection is closed after its first failed command, and a later HTTP one after its first answer.

| other option | why not |
| --- | --- |
| Fail `PING` | Most libraries don't send it on a connection that is in use |
| Refuse new connections, or close them all every few seconds | If no server has a majority, callers would never learn why, and idle ones would reconnect for the whole outage |

**What is left.** Calls fail until gossip has given the peers up, and for those seconds more. Callers also stay at a server that is only sick.

**Test.** `TestAServerThatIsCutOffEndsItsConnections`.
