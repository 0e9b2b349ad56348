# With an ordinary token, a large place had no snapshot and no backup

**Fixed.** Failed calls. `TestAnOrdinaryTokenBacksUpALongLog` shows it.

A page of a snapshot cost its subject a request for each object, so the default allowance was overdrawn after a few pages. The next page was refused until the client's retries ran out.
That lost the pages before, and the next attempt went the same way. A backup of one log of 5,000 entries never finished. `SnapshotPlace` makes the same requests in every client.

A page now costs a request for ten objects, as a listing's and a log's do. That alone only moves the limit, so a later page also waits at the server for a debt of up to a second.
To retry for longer in the clients would have needed four copies of the rule. A backup of 140,000 entries in 17 logs now took 7.7 s with the default limits, in one run on a busy machine.

A token whose rate is under about 100 for each snapshot that it takes at once is still refused.
