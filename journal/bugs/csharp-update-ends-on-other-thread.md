# After an `UpdateAsync` runs out of time, a game's code goes on in another thread

**Open.** A broken promise. Found by a tester of the clients. Not rerun since `50514f07`.

**How it shows.** Eight of ten updates that timed out did so, in 3 of 3 runs. It crashed a test load twice. Unity was not run.

**Cause.** By reading: `GiveUp`, in `Updates.cs`, runs on the timer's thread under the caller's captured context, and its waiters run inline.

**Proposed fix.** End every task of the application by a post to its context, as `Delivery` does.
