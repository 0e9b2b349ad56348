# In C#, a second `await` of one task made an object go backward

**Fixed.** Wrong answer. Found by the author of an earlier fix.

**How it showed.** A game awaited a get in time, and again after its answer had come. It saw 7, and then 6 from an earlier get.

**Cause.** An `await` of a finished task goes on at once, but a `ContinueWith` is posted when its task ends. So for a frame the task has ended, and its answer has not been shown.
Either later tasks wait for that frame, and a busy game falls behind for ever, or they end too, and a late await of one goes ahead. No choice of when to end tasks escapes that.

**Fix** (`Delivery.cs`, `Continuations.cs`). The gap itself is gone. Every task ends in its context, and the client then runs each `ContinueWith` that was for that context, in the same turn.
It asks the continuation's own scheduler to run it inline, which is what `Wait` does. The scheduler declines in any other context, and what it had posted finds the work done.
So whenever a task has ended, all that waited for earlier ones has run. Nothing is held back, and `Turns.cs` with its limit of 32 is deleted.

**What was tried.**

| option | result |
| --- | --- |
| End a task in its context only if nothing but awaits is waiting | The first fix. It left tasks with a `ContinueWith` or a `WhenAll` |
| `e63080b0`: make the `ContinueWith` synchronous, by writing a private field of the runtime | Undone. Awaits of a continuation on the thread pool came behind newer events, 91 times of 297. Those are outside the promised order, then and now |
| Hold back the whole context for a frame after each such task | It allows one in a frame, so a busy game falls behind for ever |
| End it as its answer comes, if no earlier answer of its object is queued | Not built. An await can begin just as the task ends, and nothing can see that |
| `3d260ebe`: hold back only that object, and let all go on once 32 wait | The second fix. 36 of the 80 mixes in `MixedWaits.cs` went backward. A game that alternated the two ways was 9 frames behind |
| Hold new calls of an object once 32 answers wait | Not built. A strict order by waiting allows one `ContinueWith` a frame, so the calls of a game that makes two would time out |
| Return a subclass of `Task` with an awaiter of its own | Not built. It is lost as soon as the task is put in a `Task<T>` variable |
| Run the `ContinueWith` inline | Kept. No mix goes backward, and every answer of `BusyFrames.cs` comes in its own frame |

The first build of that still failed for tasks with two waiters. Mono keeps them in a private kind of list, and not in a `List<object>`. The second fix had the same mistake, which only made it wait a frame.

The second fix at first starved a place's watch, because an event was checked against every answer that had reached the client, even those that were queued behind it.
Only what the game may have seen counts now (`View.JudgeEvent`), and that stays. In 150 frames beside a get, in one run each, a place's watch showed 135 states where it had shown 55, and an object's 39 where it had shown 13.

**Cost.** A game's thread that blocks on a `WhenAll`, a `ContinueWith` or an async method waits for ever, where it used to only if the answer had come first. The README forbade blocking already.
The client reads three private fields of the runtime and writes none, since no public member lists a task's continuations. Without them awaits keep their order, and a `ContinueWith` comes late. Unity's runtimes have not been tried.
A `ContinueWith` on a scheduler of the game's own is not run inline, since some would agree on any thread. The second fix held later answers for a frame behind those too.

**Tests.** `TestNoMixOfAwaitsAndContinuationsGoesBackward`, `TestALateAwaitOfAContinuedTaskKeepsItsOrder`, `TestAGameWithTenWaitsInAFrameKeepsUp`, `TestACounterNeverFallsOnAGamesThread` and `TestNothingGoesBackwardAfterALongFrame`.
