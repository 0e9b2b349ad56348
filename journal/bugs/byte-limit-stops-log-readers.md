# A token with a small `bytes` limit can never read a log of short lines

**Open.** Failed calls. Found by a tester of logs.

**How it shows.** With 3,000 lines of 240 bytes, every `log read` exited 3 and every `GET` got 503, in 3 of 3 runs. `?limit=1` worked.

**Cause.** By reading: a page is cut to the server's size, and only then charged to its caller, whole.

**Proposed fix.** Cut each page to what its caller may hold. Deny an answer that can never fit, and name the limit.

**Test.** `TestATokenWithFewBytesCanReadALogOfShortLines` is expected to fail.
