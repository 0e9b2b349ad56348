# In C#, a call under a copy of the context went backward while an `async void` method ran

**Fixed.** Wrong answer. Found by a tester of the fixes, in what [an earlier fix](csharp-order-outside-context.md) had left.

**How it showed.** A game made a call inside `ExecutionContext.Run`, and awaited it in an `async void` method. It saw 2, and then 1.

**Cause.** `Copies.IsCopy` took every field that was equal in a context and its fresh copy for part of its identity. Unity's context counts its `async void` methods. That count is 0 in two copies, and 1 in the game's own, which was thus taken for a stranger.

**Fix.** Only `readonly` fields, and references that are set, are compared. It has been run in Mono, and not in Unity.

**Cost.** Two contexts that share their objects, and differ only in a number that isn't `readonly`, now pass for copies.

**Test.** The context of `TestAWaitUnderACopyOfTheContextKeepsItsOrder` has such a count.
