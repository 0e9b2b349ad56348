# In C#, an await under a copy of the game's context saw an object go backward

**Fixed.** Wrong answer. Found by a tester of the clients.

**How it showed.** A game awaited one call inside `ExecutionContext.Run`, and the next directly, on one thread. It saw 2, and then 1.

**Cause.** Mono runs that code under a copy of the synchronization context. An await goes on at once only under the very object that it captured. So this one was posted, behind the later answer.

**Fix.** A waiter whose context is a copy of the call's runs in the call's turn. Nothing public says what is a copy. So `Copies.IsCopy` makes one, and requires the same type and every field that this has kept. If a type has fields and its copies share no object, it takes none for a copy.
That rests on two more of the runtime's private fields. It has been run in Mono with a context like Unity's, and not in Unity.

**Not chosen:** to deliver the next answer only once what was posted has run. That needs no reflection, but costs a frame for each such await, so two in each frame would fall ever further behind.

**Cost.** One field is read for each await. `WhenAll` and `ConfigureAwait(false)` stay outside the order, as the client's README says.

**Test.** `TestAWaitUnderACopyOfTheContextKeepsItsOrder`. Without the fix its game sees 2 5 1 3 4.
