# One frozen server failed hundreds of a busy client's calls

**Fixed.** Failed calls. Found by the outside review.

**How it showed.** A client made 5,000 calls a second, and its server froze. It moved, and 700 to 1,000 calls failed.

**Cause.** It sent all that had piled up at once. The next server refused what was beyond 1,024 requests, and the retry budget allows ten retries.

**Fix.** For 5 s after it has left a silent server, or has found the next, each client keeps to 1,000 requests on a connection, and the rest wait. At other times the excess is still refused at once, which is how an application learns of an overload.

**What it costs.** In those seconds, a client that really has too many calls hears so later. A backlog of over 16 MiB, or over a token's rate, was [still refused in part](backlog-over-bytes-or-rate-refused.md).

**Test.** "a backlog keeps to the next server's limit" in `TestRules`, `TestTheTimeToCatchUpCountsFromFindingTheNextServer` in `client`, and its twin in TypeScript.
Two more need idle cores, so CI leaves them out: `go test ./test/conformance -run 'Frozen|FoundLate' -backlog`. One has real servers and writes. Only the other checks C# with a server that is found late.
