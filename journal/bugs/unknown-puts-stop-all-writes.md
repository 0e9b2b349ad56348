# Beside a dead server, old unknown puts stop a client's writes

**Fixed.** Failed calls. Found by a tester of fixes.

**How it showed.** One server of three was dead. A client's link dropped for 12 s as it put 600 objects of 64 KB. Afterwards each put of a new name failed, for as long as the run lasted. TypeScript showed it, and C# did with 12,000 small puts.

**Cause.** It came with the fix of [forgotten unknown writes](unknown-writes-forgotten.md). A client with no room for more holds its writes until its sweep has settled some. A put that is over 10 s old can only be withdrawn, which needs every member, so the sweep settles nothing. From half the room, the sweep also delays calls of its names by seconds, and makes the client leave healthy servers.

By reading, unknown updates filled the room for good too, if a narrowed token denied their withdrawal.

**Fix.** The sweep withdraws no plain write. A flush needs only a name, and a time above the write's tags. So a put that is too old to finish leaves the room: its name goes into a Bloom filter of 1 MiB, and all such puts share the latest time.
An update of a name that matches first withdraws a made-up delete with that time. In a space with transactions that doesn't record the put's id, and needn't: the sequencer refuses a late put of an object that has been written since.
An update whose withdrawal is denied is still remembered, but outside the room.

The new rule's test then failed once in C#, whose sweep had always gone on in the thread pool after its first await, beside the client's loop. It now stays on the loop.

**Weighed.** To drop only the values would leave the limit on their number.

**Cost.** 1 MiB for each space in which this happens. A false match makes an update wait for every member, like [one after its own lost put](client-lost-put-undoes-update.md). By calculation that is one name in 20,000 after 100,000 such puts, and one in 50 after a million.
The flush no longer knows the put's id, so it needs every member even if a read shows that put. The client remembers 50,000 of these names as settled, and beyond that flushes them again. Each narrowing of a token can leave a room's worth of updates in memory.

**Tests.** "old unknown puts take no room" and "updates that can't be withdrawn take no room" in `TestRules`, with a mutant for each client.
