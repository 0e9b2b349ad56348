# Most of a burst of gets failed at once on an idle cluster

**Fixed** for gets and snapshots. Failed calls, in all three clients. Found by a tester of the clients.

**How it showed.** Of 1,000 gets of 64 KB objects, made at once, about 700 failed within 0.3 s, as "too much is under way".

**Cause.** A client paces by the bytes that it sends, and a server also counts the answers. No call had waited, so the refusals looked like an overload, and only ten were retried.

**Fix.** A read that is refused behind 1 MiB of other answers is part of a burst. Its retries need no budget, and take as much room as the connection's largest answer, so they fit.

**Not chosen:** to count every read as large as recent answers. After one value of 1 MiB, a dozen reads in a dark space would then hold up all the others.

**Cost.** The server reads most of such a burst twice.

**Left.** A page of a log or a listing is paced as one request, though a token pays more for it. So a burst of those can still be refused.

**Test.** "reads refused for their size are retried" in `TestRules`, with a mutant for each client.
