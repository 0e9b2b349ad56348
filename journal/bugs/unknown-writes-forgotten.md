# A client forgot its oldest unknown writes, which could then undo later ones

**Fixed.** Wrong answer. Found by a review of the conditions.

**How it showed.** Against scripted servers: an add and then 33 MiB of puts ended as unknown. A later put of the counter went out while the add could still land.

**Cause.** To bound its memory, each client dropped the oldest beyond 10,000 writes or 32 MiB.

**Fix.** None is dropped. Beyond half of that room, the client settles the oldest by itself. To finish a put needs its name's turn, so it makes a delete on a condition that no version meets, which settles the name's unknown writes first as any write does. While the room is full, writes of other names wait.

**Cost.** Those writes are *unavailable* if nothing can be settled by their deadline, as when the unknown ones are all in a shard with no quorum. So that a dark space stops no other, each has its own room. The writes that are under way can still exceed the room.

**Test.** "no unknown write is forgotten" in `TestRules`. Each client's mutant forgets as before. `TestTheOldestUnknownCommitsAreWithdrawn` replaces a test that required the forgetting.
