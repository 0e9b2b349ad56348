# One table of operations

**The problem.** Outside testers found 17 ways in which a caller could crash, freeze or fill a server. Most had one root. Each operation's checks were written beside its code,
and those that came with spaces and transactions lacked some.

**The decision.** `internal/api/operation` has a row for each operation: its fields, its right, its cost and its pool. Three places read it.

- `frame.Outline` walks a request's bytes without decoding them, and refuses an operation or a field that the table lacks. It stops at 257 steps, or at 65 other fields.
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

**Wrong first tries.** A tester of the change found each of these within half an hour.

- The budget for reads was shared by place, 8 MiB of 32, as a coordinator knew no subject. But a token has any number of places, and delayed another's calls by 1.8 s. And a hot place of 400 clients failed 294 commits in 12,000.
  A request now carries a digest of its subject, in a field that older servers ignore for such requests. That alone left a delay of 1.4 s, which ended once only 64 of a subject's requests could wait, each holding a permit of the limiter.
- A subject had 32 slots for pages and 4 for surveys. That refused 18 of 50 ordinary calls of `SnapshotPlace`. The budget and the price bound those well enough.
- Each message could have 32 fields, and so a frame 256 × 32 × 32. Walking them took 6 ms. The bound now covers nested fields, and steps are looked into only once they are paid for.

**What it costs.** One more pass over each request's fields, which wasn't measured. A subject may have 128 replays of places under way at a server, where it could have 1,024.

**What is left.** A snapshot starts a delete for each overdue object that it finds, with no bound but its page. One commit may read 128 values of 1 MiB at once, and pays afterwards.
