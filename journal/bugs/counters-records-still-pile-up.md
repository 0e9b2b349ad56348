# Short-lived counters' records still pile up, with transactions or on starved servers

**Open.** Failed calls. Found by a developer.

**How it shows.** This is what [`counters-leave-records-behind`](counters-leave-records-behind.md) left. In one run that was short of CPU, the names still grew after 90 s.

**Cause.** Each record takes two round trips to retire. The window for that grows only in spaces without transactions, and late while a member is short of CPU.

**Proposed fix.** Retire records in batches, which is a change of protocol.
