# A former owner can write for a second after another has taken its lock

**Open.** Wrong answer. Found by a developer.

**How it shows.** This is what [`former-owner-writes`](former-owner-writes.md) left: the window was 15 s or more, and is now a second, for our own clients only.

**Cause.** Their swaps come in every frame, so a server lets them pass for a second after a reading that found the lock (`auth/holds.go`). `Own` fences them by rewriting the object, and a Redis or HTTP taker doesn't.

**Proposed fix.** None is both whole and cheap. To wait for a reading costs each frame a third round trip, and [the other options](former-owner-writes.md) cost more.

**Test.** `TestOurClientsSwapIsDeniedAsSoonAsAnotherHasItsLock` is expected to fail.
