# A leaver that had forgotten a vote counted as two missing servers

**Fixed.** A call failed: its outcome was unknown, though every server was up. Found in the simulator by the author of `4dc5a2ef`, who dropped that scene, and again by its second reader.

**How it showed.** A server was cut off for 1.6 s as it began a put with a time to live. It was voted out, and took its seat back. No retry of that put succeeded. No clock was wrong.

**Cause.** The put had had no answer, so its vote [was unchecked](wrong-timer-moves-expiry.md), and counted as forgotten. That is one missing server, which a retry can bear.
But the stand-in took over that log, and on leaving declared the gap as its own. That made two. Any leaver with a recent gap could do the same; `4dc5a2ef` added a new way to have one.

**Fix** (`votelog/departure.go`). A leaver passes such a gap on under the name of the server that had it, as it does for a log that it never got. `spec/departure.pml` already had it so.

**Test.** The fate "is voted out and returns" of `TestAServerWhoseClocksStoppedLeavesNoShortLifeToARetry`. Its control fails without the fix.
