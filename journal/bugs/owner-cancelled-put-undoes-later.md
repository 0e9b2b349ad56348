# In Go, an owner's cancelled put overwrote its client's later put

**Fixed.** Wrong answer. Found by a tester of the clients.

**How it showed.** An owner's put was cancelled and ended as unknown. A plain put of the object then succeeded, and the cancelled value replaced it.

**Cause.** The ownership went on with a put whose callers had all gone, and swapped again when it found another version.

**Fix.** The last caller to give up ends the put's requests before it returns, and a put without callers is not sent. The client's next write then withdraws it like any other. Only Go can cancel an owner's put.

**What it costs.** Nothing, but that such a put may not land.

**Test.** `TestAnOwnersCancelledPutIsNotSentLater`.
