# The engine, and its seeds

**The problem.** The simulator ran only the node, which is a fifth of a server's CPU. The codec, the translation of calls, loads, the work given to other cores and the end of a turn
met faults only in real time. Those are the parts that work on speed changes.

**The design.** Package `engine` is one turn with no I/O, clock, goroutine or channel, which `test/imports` enforces. The event loop drives it in production, and `lab/sim/turns` from a seed.

| option | |
| --- | --- |
| A `Ready` that carries a turn's frames and changes, as in etcd's raft | Values are lent, and are copied straight into a link's queue. A list would cost each one more copy. And the node asks whether a send was certainly lost, which only the link knows. Not built |
| **Frames and changes leave through an interface that only queues. `Ready` has what is left: commit or not, hurry or not, and the next turn's time** | Chosen. The move changed no test |
| The engine under today's seeds | Their values have false checksums, and their oracle reads envelopes. All of that would change, and every seed with it. Not built |
| **A second, small world that sees only bytes and clients' answers** | Chosen. About 900 lines. Six hundred seeds take 16 s on five cores, with several hundred thousand calls |

Helpers and the clients' loop are events at seeded times between turns, and every lent buffer is spoiled after its call. So an early reuse shows in the first few seeds.

| planted bug | first caught by seed |
| --- | --- |
| the codec says that a sender holds the tag that it names | 2, by the history |
| the codec makes a put of a relayed delete | 5, by the history |
| a turn's puts make no commit | 3 |
| an engine that has stopped goes on | 4 |
| a helper is lent a value; a turn's answers share one version | 3; 3 |
| a caller that does not borrow is lent its value | 4 |

The first 3,000 seeds found no bug in the product.

**Not covered.** The native session, the mesh's framing, the server's screening of frames (`server/peers.go`) and the real store are still outside. These seeds make no expiry, watch or client's retry, and their clocks are right.

## The node's three faces, and set-aside disks

`Node` had grown to 119 exported methods, and a reader could not tell which of them change anything. It now has 32, which are events. `Status` has the 63 that only report, and `Operator` the 24 commands.

| option | |
| --- | --- |
| Three interfaces over one type | Callers could still take the type itself, and each method would be declared twice. Not built |
| Three structs that point to the node | Every body would have changed. Not built |
| **Two more types with `Node`'s fields** | Chosen. `Status()` and `Operator()` are conversions, so they cost nothing. A method of `Status` can't call an event by accident, as it doesn't have one |

A program moved the methods by their types, in 208 files, and 300 seeds kept their traces. 32 is still far from raft's 18: ten or so of them are the handshake's check for old disks. `Status` is wide because gossip and `theseus status` say so much.

Set-aside disks were 18 methods of `Server`, with all of its fields in reach. They are now package `server/aside`, which sees the server through ten methods.
