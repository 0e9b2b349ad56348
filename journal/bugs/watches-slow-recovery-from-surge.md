# With many watches, calls fail for about 10 s after a surge

**Open.** Failed calls. Found by a developer.

**How it shows.** In [the runs of the fix](../watches-in-overload.md#what-is-left) for an overload that never ended, with 2,000 watchers and 70% of the CPU in use.

**Cause.** Not traced in full. Clients leave a server whose pings are late, and each one that moves brings its watches.

**Proposed fix.** None is designed. The next step is to measure how much of those 10 s comes from clients that move.
