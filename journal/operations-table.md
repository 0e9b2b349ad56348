# One table of operations

**The problem.** Outside testers found 17 ways in which a caller could crash, freeze or fill a server. Most had one root. Each operation's checks were written beside its code,
and those that came with spaces and transactions lacked some.

**The decision.** `internal/api/operation` has a row for each operation: its fields, its right, its cost and its pool. Three places read it.

- `frame.Outline` walks a request's bytes without decoding them, and refuses an operation or a field that the table lacks. It stops at 257 steps, or at 33 fields in any message.
- `Request.Validate` does the same for what Redis and HTTP build.
- `Pass.begin` checks the right, charges the cost and takes the subject's slot. `SlowCalls` shares a frontend's slots among spaces or subjects.

A test fails if the protocol gains an operation or a field that the table lacks. An admin call with no row of its own needs an administrator.

What a request reads is known only to its coordinator. That claims the bytes from a budget first, by its own index, and reports them for the token to pay.

| option | why not |
| --- | --- |
| count only the steps | any field can be repeated half a million times, and the next repeated field would be forgotten |
| decode, and then check | decoding was the harm: over 0.1 s for a frame, on the event loop |
| ignore the fields that an operation doesn't use | that is how a page came to carry steps; and an ignored condition is a plain write |
| say goodbye to a request with too many steps | it is promised to be *invalid*, and would end the connection's other calls |
| weigh snapshots in the admission limiter | a relay doesn't know the values' sizes |

Unknown fields within a hello are still ignored, since that is how a newer client offers a feature. A new field of `Request` must now be offered there first.

**What it costs.** One more pass over each request's fields, which wasn't measured. A subject may have 32 pages or replays of places under way at a server, where it could have 1,024.

**What is left.** A snapshot starts a delete for each overdue object that it finds, with no bound but its page. One commit may read 128 values of 1 MiB at once, and pays afterwards.
