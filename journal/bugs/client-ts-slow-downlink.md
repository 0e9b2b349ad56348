# On a thin link, the TypeScript client never got a place's state

**Fixed.** Crash or hang. Found by the outside review.

**How it showed.** At 40 KB/s, TypeScript kept taking its server for dead, and started the download of a place of 512 KB again and again.

**Cause.** A WebSocket shows nothing of a message until it is whole, and the server sent 256 KiB in one. All three clients also took a server for stalled if a read's answer was arriving for over 1.5 s.

**Fix.** A message is at most 4 KiB. A connection hasn't stalled while a frame is arriving.

**What it costs.** More system calls for large values over WebSocket, in both directions. That has not been measured.

**Tests.** `TestAPlaceArrivesOverASlowDownlink`, and "an answer that is arriving is waited for" in `TestRules`.
