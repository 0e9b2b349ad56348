# A client with short deadlines stays in a cut-off region

**Fixed.** Failed calls. Found by a tester of fixes.

**How it showed.** A region of three servers was cut off. Go and TypeScript clients with deadlines of 300 or 500 ms failed every call for 57 s. Those with 700 ms or more got away in 6 to 12 s.

**Cause.** By reading, [the escape from a region](client-stays-in-cut-off-region.md) counts only failures that took over 500 ms. A server refuses a little before the caller's deadline, so none of these counts.

Nor does a call that its caller cancels, or gives up before the refusal arrives.

**Fix.** After three such calls, one after another and with no success, each client reads a name beside the last, with the default time. The rule for stalls judges the server by that read. A refusal within half of a call's time doesn't count, so a busy server keeps its clients.

**Weighed.** To count those calls as failures would move a client whose deadlines are too short for any server.

**Cost.** One small read at a time, while no call succeeds. A token that may not read that name learns nothing by it, and its client stays as before.

**Tests.** "short deadlines leave a cut-off region" and "cancelled calls leave a cut-off region" in `TestRules`, with mutants. They replace `TestShortDeadlinesLeaveACutOffRegion`, whose servers refused every request after 225 ms, whatever its time.
