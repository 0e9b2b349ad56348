# If a client's server died during a burst, hundreds of its writes ended as unknown

**Fixed.** Failed calls. Found by a tester of the clients.

**How it showed.** A backend made 30,000 adds at once, and its server was killed. 184 to 645 of them ended as "the write could not be retried".

**Cause.** A write in doubt joined the new connection's line behind the whole burst, and its 10 s were over by its turn.

**Fix.** [Writes in doubt go ahead of the line](burst-costs-owner-its-lock.md), as renewals do.

**Test.** "a write in doubt goes ahead of a burst" in `TestRules`.
