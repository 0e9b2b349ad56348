# A client that kept writing in a place could not read that place

**Fixed.** Failed calls. Found by a tester of the clients.

**How it showed.** A client created an object every 16 ms, or renewed a hundred locks, or in C# put its positions in every frame. `GetPlace` failed at its deadline, and `WatchPlace` gave no first state.

**Cause.** The first state is shown whole or not at all. Some write's answer overtook it each time, and had no value that could be shown instead.

**Fix.** Once a first state has been overtaken, the answers to puts, deletes and changes of expiry in that place wait until the next has been shown, in all three clients. They show no value, so they may come late.

**What it costs.** Those writes return up to a second later, though they take effect as soon as before. On a slow link [they wait longer](client-watch-starves-place.md).

A put was once seen to return 22 ms before a `GetPlace` that lacked it. The state is checked, and the write noted, under one lock, and a held write is let go only as the call returns.
What is left in Go and C# is the order in which two threads run, which no library controls. TypeScript has one thread, and "a held write returns after its place" checks the order there.

**Test.** "a client's own writes don't keep a place from it" in `TestRules`.
