# A Redis or HTTP write that timed out can undo its caller's later one

**Open.** Lost data, though the conditions allow it. Found by an outside tester.

**How it shows.** A caller sends a write to a frozen server, gives up after 0.1 s, and keeps its connection. It writes again through another server. The first wakes within a second, and applies the earlier write.
So it is if the write had begun before the server froze, or if the network held it up.

**Cause.** These protocols carry no deadline and no order. The server sees just what it would if a second caller had made the later write, and the first were still waiting.

**Attempts.** A server starts no write [after a close](write-outlives-its-caller.md), [behind a hidden one, or after it has lain for a second](abandoned-large-write-undoes-later.md).
A shorter limit would fail writes at every hiccup, and none helps against the network. A whole fix needs the caller's part, as our own clients' tag ranges are.

**Why no server can end it.** Take two runs. In one, a caller's write is held up, and it gives up and writes again elsewhere. In the other, a second caller makes that later write, and only then does the first send its own.
Every server gets the same bytes at the same times. In the second run the write must be applied, or no plain `SET` could ever succeed. So it is in the first.

A tester showed that at 400 kbit/s, where a large write and its close take seconds to cross, and arrive together. [A freeze in the middle of a pipeline](freeze-in-pipeline-undoes-later-writes.md) can be told, and is fixed.
