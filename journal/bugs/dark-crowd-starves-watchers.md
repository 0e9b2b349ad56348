# Watchers that lost their network held up others' large events for minutes

**Fixed.** Failed calls. Found by a tester of the operator's tools.

**How it showed.** 600 clients watched one object, and their network went dark. It was given 1 MiB, and then so was another object, whose watchers were on good links. They got it after 20 to 81 s.

**Cause.** [Since slow readers are no longer closed](slow-crowd-never-served.md), a dark connection keeps its event's room for 20 s. The next wave of them then took that room as readily as a live one did.

**Fix.** A quarter of the budget is for clients that have spoken since their event was first refused. Ours ping after 0.7 s of silence. Closing connections that take nothing for a few seconds was not chosen:
a socket takes bytes in steps of up to 256 KB, so the thinnest links would again be cut off for ever.

**Cost.** Small events have a quarter of the budget to themselves, where they had half. A client that sends nothing, because other events keep it from pinging, waits as before.

**Test.** `TestAClientThatSpeaksGoesAheadOfACrowdThatHasGoneDark`, in `internal/frontend/native`.
