# A hidden tab loses the objects that it owns

**Open.** Failed calls. Found by a tester of browsers. Not rerun since `50514f07`.

**How it shows.** A lock of 30 s had gone after 385 s, and `lost` had not fired. `hidden-tab-leaves-frozen-server-late`: a hidden page needed 4 s to leave a frozen server, and lost a lock of 5 s in 4 of 4 runs.

**Cause.** Chromium runs a hidden tab's timers once a second, and chained ones once a minute after five minutes. The renewal's timer is in a chain (`own.ts`), which a trial patch proved. By reading, leaving a server takes four timers in a row. Playwright turns this throttling off, so the tests can't see it.

**Proposed fix.** Set no timer that matters from within a timer, and judge by the time that has passed. Or take the ticks from a worker.
