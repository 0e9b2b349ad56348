# Counters that lived for 2 s piled up until the servers refused new names

**Fixed,** in spaces without transactions. Failed calls. Found by a tester of overloads.

**How it showed.** Three servers, 120 ms apart, took 2,000 adds a second to new names with a time to live. Only 4,000 objects were alive, but the names grew steadily. With `--names-mb 176`, a third of the adds failed as *full* from 220 s on.

**Cause.** Each updated name leaves a record, and to retire that takes two round trips. A server had only 128 under way, so three could retire about 1,600 a second, however far behind they were.

**Fix.** Once a shard's records are 10 s overdue, the window grows with the round trip (`expirer.extraRecords`). It doesn't while a member is short of CPU, unless they are a minute overdue or room is short. Those records don't count against the window for objects, which clients wait for.
In one run the names levelled off at about 75 MB, and no call failed. In another, short of CPU, they still grew after 90 s, which is before that minute is over.

**Cost.** The retirements that were put off now take their CPU: each server used 1.1 cores when it had caught up, against 0.9 before the window grew. Retiring records in batches would be cheaper, and is a change of protocol. We did not try it.

**Test.** `TestRecordsThatAreFarBehindAreRetiredFaster`.
