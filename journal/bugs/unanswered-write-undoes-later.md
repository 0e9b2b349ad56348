# A Redis or HTTP write that timed out can undo its caller's later one

**Open.** Lost data, though the conditions allow it. Found by an outside tester.

**How it shows.** A caller sends a write to a frozen server, gives up after 0.1 s, and keeps its connection. It writes again through another server. The first wakes within a second, and applies the earlier write.
So it is if the write had begun before the server froze, or if the network held it up.

**Cause.** These protocols carry no deadline and no order. The server sees just what it would if a second caller had made the later write, and the first were still waiting.

**Attempts.** A server starts no write [after a close](write-outlives-its-caller.md), [behind a hidden one, or after it has lain for a second](abandoned-large-write-undoes-later.md).
A shorter limit would fail writes at every hiccup, and none helps against the network. A whole fix needs the caller's part, as our own clients' tag ranges are.

**A further way, with no test.** A tester of the fixes paused a server in the middle of a Redis pipeline of over 128 commands. The caller kept its connection, and wrote the same keys elsewhere: all 500 of those writes were undone.
`a7246072` does the same. By reading, input is never taken for stale while the last read filled its buffer (`socket/hangup/input_linux.go`), so the freeze passes for back-pressure. The process's own stall would tell them apart.

**And another.** The same tester showed that a large write whose caller has closed still starts at 400 kbit/s, though not at 10 Mbit/s. By reading, `Uncover` stops looking for the close after 2 s, and then lets the writes go ahead.
