# A connection with paced events stopped for good

**Fixed.** Hang. Found by an outside tester.

**How it showed.** A client started its 1,000 watches again three times while it read nothing. It then caught up, but was never answered again.

**Cause.** Dropped watches stayed queued, and at 3,072 the server stopped reading. Only an acknowledgement, now unread, could shorten that queue.

**Fix.** Dropped watches [leave the queue](dropped-place-watches-fill-server.md), so the limit on watches bounds it. It no longer stops the reading.

**Cost.** None.

**Test.** `TestDroppedWatchesDontStopAConnection`.
