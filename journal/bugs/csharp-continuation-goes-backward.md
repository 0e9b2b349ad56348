# In C#, `ContinueWith` on the game's scheduler went backward

**Fixed.** Wrong answer. Found by a tester who attacked the fix that caused it, before any release.

**How it showed.** The game saw 2 from a watch, and then 1 from an earlier get.

**Cause.** [Tasks had begun to end in their context](csharp-late-await-goes-backward.md). An `await` goes on there at once, but any other continuation was posted again, behind newer events.

**Fix.** A task that has a continuation ends as its answer comes. Only the others end in the context. To post each answer after the last one's continuations would allow just one in a frame.

**Cost.** It reads a private field of `Task`, which we have tried only in Mono. A second, late `await` of a task that already had a continuation [could go ahead of earlier answers](csharp-second-await-goes-backward.md), and that bug's fix has replaced this one.

**Test.** `TestNothingGoesBackwardAfterALongFrame`.
