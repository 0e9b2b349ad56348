# In C#, a late `await` made an object go backward

**Fixed.** Wrong answer. Found by an outside tester.

**How it showed.** A game awaited a get after its answer had come, and saw 2. In the next frame an earlier get gave 1. Our own test had once shown this, and we had [changed the test](../test-changes.md#an-await-that-begins-late).

**Cause.** Tasks ended on the client's thread. An `await` of a finished task goes on at once, ahead of those that wait in the game's context.

**Fix.** A task now ends in the context that made its call. We had thought that this must deadlock a thread that waits for the task. But `Wait` and `Result` ask the task's scheduler to run it inline, and ours does.

**Cost.** One more task for each call that is made in a context. A blocked context can't end a task by any other wait, such as one with a time limit. The documents already forbid blocking it.

**Test.** `TestNothingGoesBackwardAfterALongFrame`, which has its real `await` again, and now also a late one.
