// Package loop is a server's event loop: one goroutine that serves many connections, and the node.
//
// Most of a small request's cost is wake-ups and system calls, not bytes. So the loop works in turns:
//
//  1. It finds the sockets that are ready, and reads a bounded amount from each.
//  2. It gives what it read to the connections' handlers.
//  3. It runs the functions that other goroutines have posted, and then its owner's work.
//  4. It writes to each socket once, with all that the turn has queued for that socket.
//
// While it is busy it starts a turn at most every turnGap, so that each turn has more to do.
// Clients' connections belong to a second loop, which gets a core of its own under load (guest.go).
// When either has little time to spare, helpers on other cores take over steps 1 and 4, which include TLS,
// and step 2 for clients. The owner's work then overlaps with step 1, and can ask for help too.
//
// Handlers and posted functions must not block.
// journal/event-loop.md has the measurements.
//
// # In a server
//
// One event loop runs the node, the links to peers and native clients' connections. While it is busy, turns are 500 µs apart.
// Placement plans and surveys run beside it, on a snapshot of the views.
// Handshakes, the disk, and Redis, HTTP and WebSocket connections have goroutines of their own. While it works for a shard whose
// majority is within 10 ms, turns are 50 µs apart and commits don't wait to gather writes, since no round trip would hide that.
// Once it is 70% busy, clients' connections and the encoding of their answers move to a second loop, on another core.
// The reads of one object that arrive for the same turn are
// one read. No read joins one that is under way.
package loop
