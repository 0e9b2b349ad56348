# A drain that waited for a thin link stopped clients, and gained nothing

**Fixed.** Refused calls. Found by a tester of the fixes, in [the fix for late drains](overload-starves-drain.md).

**How it showed.** One server was dead, and another drained to a newcomer behind 10 Mbit/s. The leaver was busy, but kept up. From 4,401 to 22,582 of 87,000 calls were refused, and the drain was no faster.

**Cause.** One busy moment at a server that was copying started the throttle. That freed the CPU, so the throttle ended, and the clients' backlog started it again.

**Fix.** The throttle starts only at a server that is refusing calls for want of CPU, or has had none to spare for 2 s (`node/arrears.go`). In one run of the same case, none of 87,000 calls was refused.

| option | why not |
| --- | --- |
| Make no room while the link has a queue | It is the newcomer's link, and the leaver that throttles. And starved peers can look like a queue, which would end the throttle when data needs it |
| Give the throttle up if the pace doesn't rise | Each trial refuses seconds of calls, and a wrong verdict costs data |

Neither was built.

**What it doesn't do.** A server that really can't keep up still throttles, even if a link bounds its copying too.

**Cost.** At a saturated server that refuses no calls, the throttle starts 2 s later.

**Test.** `TestAnEndangeredDrainStopsClientsOnlyAtAServerThatCannotKeepUp`.
