# After a server with a fast clock and no saved time has rebooted, a death fails writes

**Fixed.** Failed calls. Found by a tester of the core.

**How it showed.** This is what remained of [an earlier bug](future-seen-breaks-retries.md). A server stops before it has saved any time, so just after it has joined, and reboots with a fast clock.
If another member dies later, writes that were under way there end as unknown, although a quorum is up. That lasts for as long as the clock was fast by. No answer is wrong.

**Cause.** A server that starts without its votes says that it may have forgotten any write up to its time bound. With no bound it went by the saved cluster clock, and with none of that by its wall clock (`openShards` in `core/node/clusterconfig.go`).
So its reports on fresh writes are incomplete, and with a dead member a retry misses two of three.

**Fix.** No bound now means that there were no votes. A member handles no write until its bound is durable, so that is true of a disk that is up to date.
A disk that has gone back may lack its bound, just as it may have an old one. Its catch-up then raises the forgotten time to the confirmed time, and to all that any member has seen.

**Cost.** None. The clock stood in only for builds from before there was a bound, and those had no retries.

**Test.** `TestAFastClockAtAFirstRebootFailsNoRetry` in the simulator. It gives the starting node a fast clock, as a real server with no saved time would.
