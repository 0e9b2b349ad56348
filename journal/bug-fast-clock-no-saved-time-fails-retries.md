# After a server with a fast clock and no saved time has rebooted, a death fails writes

**Open.** Failed calls. Found by a tester of the core.

**How it shows.** This is what remains of [an earlier bug](bug-future-seen-breaks-retries.md). A server stops before it has saved any time, so just after it has joined, and reboots with a fast clock.
If another member dies later, writes that were under way there end as unknown, although a quorum is up. That lasts for as long as the clock was fast by. No answer is wrong.

**Cause.** A server that starts without its votes says that it may have forgotten any write up to its time bound. With no bound it goes by the saved cluster clock, and with none of that by its wall clock (`openShards` in `core/node/clusterconfig.go`).
So its reports on fresh writes are incomplete, and with a dead member a retry misses two of three.

**Tried.** Using the saved cluster clock, which fixed the case of a server that has one. Nothing has been tried for one that hasn't.

**Not tried.** Saving a bound before a server takes its first seat. An absent bound could then mean that there were no votes, except on a disk from an older build.

**Test.** `TestAFastClockAtAFirstRebootFailsNoRetry` in the simulator, an expected failure. It gives the starting node a fast clock, as a real server with no saved time would.
