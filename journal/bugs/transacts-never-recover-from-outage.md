# After a short outage, most of a shared client's `Transact`s of one object fail for good

**Open.** Crash or hang. Found by a tester of the clients.

**How it shows.** At five a second, 100 to 106 of the 125 calls that were made 15 to 40 s after the outage failed, in three runs of the Go client. The other clients were not run.

**Cause.** By reading: a `Transact` is a snapshot and a commit, and each joins the back of the name's queue. So N waiting calls all read one version, and one of them wins in 2N round trips.

**Proposed fix.** Run one client's `Transact`s with overlapping names one at a time, from snapshot to commit, and pass over those with too little time left.

**Test.** `TestOneClientsTransactsAreNotEachOthersRivals` is expected to fail.
