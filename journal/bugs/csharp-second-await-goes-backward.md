# In C#, a second `await` of one task made an object go backward

**Fixed.** Wrong answer. Found by the author of an earlier fix.

**How it showed.** A game awaited a get in time, and again after its answer had come. It saw 7, and then 6 from an earlier get. So it did if `ContinueWith`, `WhenAll` or `WhenAny` waited in place of the first await.

**Cause.** A task with any continuation [ended as its answer came](csharp-continuation-goes-backward.md), and an `await` of a finished task goes on at once.

**Fix.** The task ends in its context. `WhenAll` and `WhenAny` go on there at once. A `ContinueWith` for that context would be posted again, behind newer events, so the client first gives it the option `ExecuteSynchronously`. It follows chains of all three.

**What failed.** The first fix covered only tasks for which nothing but awaits were waiting. It also took a task's continuations for a `List<object>`, which in Mono they aren't, so two awaits in time still ended the task at once.
To hold later answers back until a posted continuation has run needs no reflection, but allows one such answer in a frame. It was not built.

**Cost.** The client reads four private fields of the runtime, and writes one of them. We have tried only Mono. On a runtime without them, awaits keep their order, and a `ContinueWith` comes late.
At first a `ContinueWith` for the thread pool waited for the context too. A tester then saw 91 of 297 awaits of such a continuation come behind newer events, so that part was undone.
A task still ends at once for that, a blocked thread or `ConfigureAwait(false)`. Each asks for the answer outside the context's order, and a late await of the same task can still go ahead.

**Test.** `TestNothingGoesBackwardAfterALongFrame`.
