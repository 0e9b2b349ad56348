# Objects could still go backward on a game's thread in C#

**Fixed.** Wrong answer. Found by a tester of the clients.

**How it showed.** With a `CallbackQueue` beside Unity's context, a get gave 8 after a watch had given 9. And with one line, a watch gave a value before `GetPlaceAsync` gave the absence that came before it.

**Cause.** [The earlier fix](csharp-frame-goes-back.md) took answers and callbacks to wait in one line. It also didn't count a place's absences among the answers that may be waiting there.

**Fix.** An event joins a `CallbackQueue` only after it has passed through the context that called `ConnectAsync`, behind the answers that came before it. A place's absences count.

**What it costs.** With such a queue an event can come a frame later, and that context must be running.

**Test.** `TestNothingGoesBackwardAfterALongFrame`.
