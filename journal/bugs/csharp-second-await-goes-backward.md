# In C#, a second `await` of one task made an object go backward

**Open** in two cases, which "What is left" has, and otherwise fixed. Wrong answer. Found by the author of an earlier fix.

**How it showed.** A game awaited a get in time, and again after its answer had come. It saw 7, and then 6 from an earlier get.

**Cause.** A task with any continuation [ended as its answer came](csharp-continuation-goes-backward.md), and an `await` of a finished task goes on at once.

**Fix** (`Turns.cs`, `Delivery.cs`). Every task ends in its context, so no await can go ahead of another. An await or a `WhenAll` goes on there at once. A `ContinueWith` is posted behind all that is queued, so that object's later answers and events wait until it has run. Other objects' don't.
Answers that have only a `ContinueWith` needn't wait for each other, so ten in a frame cost one frame, not ten.

**What was tried.**

| option | result |
| --- | --- |
| End a task in its context only if nothing but awaits is waiting | The first fix. It left tasks with a `ContinueWith` or a `WhenAll` |
| `e63080b0`: make the `ContinueWith` synchronous, by writing a private field of the runtime | Undone. Awaits of a continuation on the thread pool came behind newer events, 91 times of 297 |
| Hold back the whole context for a frame after each such task | It allows one in a frame, so a busy game falls behind for ever |
| End it as its answer comes, if no earlier answer of its object is queued | Not built. A blocked thread would mostly get its answer. But an await can begin just as the task ends, and nothing can see that |
| Hold back only that object | Kept. At first it starved a place's watch: beside a get and a continued get in each frame, it showed nothing in two minutes |

The watch starved because an event was checked against every answer that had reached the client, even those that were queued behind it. The longer it waited, the surer it was to be dropped.
Now only what the game may have seen counts (`View.JudgeEvent`). That helps games with no `ContinueWith` too. In 150 frames beside a get, in one run each, a place's watch showed 135 states where it had shown 55, and an object's 39 where it had shown 13.

**Cost.** A game's thread that blocks on a `WhenAll`, a `ContinueWith` or an async method waits for ever, where it used to only if the answer had come first. The README forbade blocking already.
A `ContinueWith` runs one frame later than it did. The client still reads a private field of `Task`, which we have tried only in Mono. Without it awaits keep their order, and a `ContinueWith` may come late.

**What is left.** A task can be awaited as soon as it has ended, and a `ContinueWith` runs a frame after that. So a strict order allows one of them for each object in a frame, and a game that makes more would fall behind for ever. Two cases give way, as the README says:

- Tasks that have only a `ContinueWith` end together. A late await of one can go ahead of an earlier one's `ContinueWith`, though not of any await.
- When 32 of an object's answers are waiting, all go on as they did before this fix. For that frame, a late await of a task with a `ContinueWith` can go ahead of earlier answers. It takes a game that alternates the two ways on one object, and a stall or more than one pair a frame.

Letting awaits overtake the `ContinueWith` at that limit was built first. It kept every await in order, but any stall of a third of a second made a game go backward that never awaits late.

**Tests.** `TestALateAwaitOfAContinuedTaskKeepsItsOrder`, `TestAGameWithTenWaitsInAFrameKeepsUp`, `TestACounterNeverFallsOnAGamesThread` and `TestNothingGoesBackwardAfterALongFrame`.
