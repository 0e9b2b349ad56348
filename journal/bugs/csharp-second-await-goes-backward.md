# In C#, a second `await` of one task made an object go backward

**Fixed.** Wrong answer. Found by the author of an earlier fix.

**How it showed.** A game awaited a get in time, and again after its answer had come. It saw 7, and then 6 from an earlier get.

**Cause.** A task with any continuation [ended as its answer came](csharp-continuation-goes-backward.md), and an `await` of a finished task goes on at once.

**Fix.** A task for which only awaits in a context are waiting now ends in its context too.

**What is left.** By reading, the same can happen if `ContinueWith` or `WhenAll` also waits for the task. To end that one in the context would post its continuation behind newer events, which is the earlier bug.
The client still reads a private field of `Task`, and now knows a private type too. No public member tells either, and we have tried only Mono. On a runtime without that type, it behaves as before this fix.

**Test.** `TestNothingGoesBackwardAfterALongFrame`.
