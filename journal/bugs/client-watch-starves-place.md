# A client's watch of a place could keep a second reading of it from ending

**Fixed.** Failed calls. Found by a tester of the fixes.

**How it showed.** A client watched a place, and called `GetPlace` on it too. A scripted server gave the watch a new name just before each state, which lacked it. Every state was dropped, in all three clients. No answer was wrong.

**Cause.** An event may be of any age, and an absence has no version. So the client can't tell whether the name was created after the state was read, or deleted before.
[Holding back the answers to writes](busy-client-never-gets-place.md) and [keeping the first view](new-counters-starve-place.md) covered only the client's own calls.

**Fix.** Once a first state has been dropped, events and listings' pages in that place wait for the next too, in all three clients. They are checked afterwards as usual, so the wait can change no answer.
Each waits only until a time that is fixed when it arrives, so a loop of `GetPlace` can't starve a watch. That time is now twice what the dropped state took, from 1 to 20 s, so a slow link is covered, for writes too.

**What it costs.** After such a drop, those events come about a round trip late. A watch whose event the state then contradicts subscribes afresh.
Beside three calls of `GetPlace` or `List` a second, and a `GetMany` in nearly every frame, a watch of a place with short-lived names gave 22 batches in 15 s, where it had given 45.

**The first test asked too much.** Its server sent no state until the client had shown the event. The client then holds a name that may have been deleted before the call began, and a state that may be older than the name.
To return either is wrong in one of two histories that it can't tell apart.

**Tests.** In `TestRules`: "a watch doesn't keep a place from its client", "nor does a watch on a slow link" and "a held write has a limit of its own".
