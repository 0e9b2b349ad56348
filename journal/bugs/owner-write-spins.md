# In Go, an owner's write could spin until its deadline

**Fixed,** before any release had it. Hang. Found by a tester of the clients.

**How it showed.** Two puts of an owner waited for one write, which queued behind a read of the object. The later put was cancelled, and the server refused the attempt.
The earlier put was then never sent. The client spun until its deadline, and meanwhile neither renewed the lock nor made another call on the object.

**Cause.** A request that carries [a call which has ended](owner-cancelled-put-undoes-later.md) fails as outdated, so that it is made anew. The queue does that for its own merged writes, by taking them back.
It took back the owner's write too, which only the owner can make anew.

**Fix.** A write that stood for no other gets the error. The other two clients don't share an owner's request so.

**Test.** `TestAnOwnersWriteThatHasQueuedIsMadeAnew`.
