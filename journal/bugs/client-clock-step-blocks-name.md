# After a client's wall clock was set forward, one frozen server blocked a name for as long as the step

**Fixed.** Failed calls. Found by a tester of the clients.

**How it showed.** A device's clock was set an hour forward, and its next put went unanswered. Every later write of that name was unavailable.

**Cause.** The client took the step for a nap, so its estimate of the cluster clock was an hour ahead, and so was the end of the put's tag range. The next write waits for that.

**Fix.** When the wall clock leaps ahead of the monotonic one, all three clients believe the next readings, and ping before they write.

**What it costs.** A round trip before the first write after any nap.

**Test.** "a wall clock that is set forward doesn't move the estimate of the cluster clock" in the TypeScript client's tests. Go and C# have the same code, but no test can set their clocks.
