# A later saved time split a cluster clock that had a lead

**Fixed.** Lost data. Found by a tester of the fixes.

**How it showed.** The cluster clock led the wall clocks by an hour. One server outlived the others by 25 s, and started after them. Updates stopped, and then a lock of 20 s had a second holder after 5.5 s.

**Cause.** That server raised its peer's time to the one that it had saved, and counted as set. It disputed the others' time, and could win.

**Fix.** A set peer's time wins over a saved one. Alone, the server can have dated or deleted nothing by its later time.

**Cost.** With a lead, a cold start that lacks a member looks for it for 2 s.

**Test.** `TestAPeersTimeWinsOverALaterSavedOne`.
