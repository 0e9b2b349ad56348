# Refused commits with many steps held up a server

**Fixed.** Security. Found by an outside tester.

**How it showed.** A token limited to one request a second sent eight commits a second, each with 370,000 steps. Another client's gets took over 3 s.

**Cause.** The event loop decoded every step before any was counted, and a refusal cost its sender nothing.

**Fix.** A frame's [outline](../operations-table.md) counts its steps first, and stops at 257. Steps that are decoded are charged, whether or not the request is then served. So are the bytes of a frame that its outline refuses.

**Cost.** One more pass over each request's fields, with no allocation. It wasn't measured.

**Test.** `TestARequestIsJudgedBeforeItIsDecoded` and `TestStepsAreChargedBeforeTheyAreDecoded`.
