# In a cut-off home, a server that paused for 4 s didn't get the time back

**Fixed.** Failed calls. Found by a tester of lists of regions.

**How it showed.** A home lay in a region that the default space didn't list. A server joined elsewhere, and later the home was cut off. Each of its servers that then paused refused puts with a time to live, though its neighbours had the time.

**Cause.** A peer with no seat in the default space gave the time only if its views were as new as the taker's. But it tells of its views only in a link's handshake, so any later move made it look outdated.

**Fix.** A peer with a seat in any space gives the time, unless it has missed a recovery (`setClocks`). To send the views' sum in each pong would have changed the wire format.

**Cost.** None seen. Each recovery makes every link shake hands again.

**Test.** `TestAServerOfACutOffHomeRegainsTheTime`.
