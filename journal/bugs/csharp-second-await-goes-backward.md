# In C#, a second `await` of one task made an object go backward

**Open.** Wrong answer. Found by the author of an earlier fix.

**How it showed.** A game awaited a get in time, and again after its answer had come. It saw 7, and then 6 from an earlier get.

**Cause.** A task with any continuation [ended as its answer came](csharp-continuation-goes-backward.md), and an `await` of a finished task goes on at once.

**Fix.** A task for which only awaits in a context are waiting now ends in its context too.

**What is left.** The same happens if `ContinueWith` or `WhenAll` also waits for the task. To end that one in the context would post its continuation behind newer events, which is the earlier bug.
The client still reads a private field of `Task`, and now knows a private type too. No public member tells either, and we have tried only Mono. On a runtime without that type, it behaves as before this fix.

**Tried, and undone.** `e63080b0` ended such a task in its context too, and made its `ContinueWith` synchronous by writing a private field of the runtime. Its test passed. A tester then found two new bugs. Awaits of a continuation on the thread pool came behind newer events, 91 times of 297. And a game's thread that blocked on a `WhenAll` waited for itself for ever. Both are likelier than the bug that was left.
To hold later answers back until a posted continuation has run would need no reflection, but allows one such answer in a frame. It was not built.

**Test.** `TestNothingGoesBackwardAfterALongFrame`. For what is left, `TestALateAwaitOfAContinuedTaskKeepsItsOrder` is expected to fail.
