# With an ordinary token, a large place had no snapshot and no backup

**Fixed.** Failed calls. Found during development.

**How it showed.** With the default limits, a backup of a place of 5,000 objects never finished.

**Cause.** A page cost its subject a request for each object, so the allowance was overdrawn after a few pages. The next page was refused until the client's retries ran out, which lost the pages before.

**Fix.** A page costs a request for ten objects, as a listing's does. That alone only moves the limit, so a later page also waits at the server for a debt of up to a second.

**What is left.** A token whose rate is under about 100 for each snapshot that it takes at once is still refused.

**Test.** `TestAnOrdinaryTokenReadsAPlaceOfManyPages`.
