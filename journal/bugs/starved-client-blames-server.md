# A Go client that was short of CPU left healthy servers

**Fixed.** Failed calls. Found by a benchmark of the [unreleased work](../unreleased-work.md).

**How it showed.** Runs with homes stalled for seconds, and their clients made hundreds of connections a second. In the runs that were probed, the host had withheld a third of the machine's CPU. The client then made it worse.

**Cause.** The watchdog excused a server only if its own timer ran late. In a Go process with a long run queue, timers run promptly while the goroutines that read and write sockets wait. So a ping counted as unanswered that had yet to be sent, or whose answer lay in the socket.

**Fix.** A ping's time starts when the writer runs, and the watchdog looks into the socket before it gives up. In that work's four runs each way, 1,500 starved clients left 853 to 1,097 healthy servers before the fix, and 0 to 4 after it. Those runs were not repeated on this build.

**What is left.** The TypeScript and C# clients were not tried in this way.

**Test.** `TestAStarvedClientDoesNotBlameItsServer`.
