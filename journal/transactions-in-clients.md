# Transactions and logs in the TypeScript and C# clients

**Problem.** Only Go could make a [transaction](transactions.md), though trades and chat happen on headsets and in pages. The wire format is the small part.
A commit is a call on many names, and each client orders its calls by one name at a time.

## A place in every queue

All three clients use one rule: join the queue of each name at one instant, and send once every turn has come. Earlier calls are then ahead in every queue, so nothing deadlocks.
To a queue, a transaction is a write that can't be merged and leaves no known state, so the reads behind it are made again. The queues needed no new phase.

The cost is one commit a round trip for each name. A client that makes more than that without awaiting them builds a queue, until calls time out as unavailable.

## Behind a `GetMany`

| option | verdict |
| --- | --- |
| Send at once and hold the answer, as a put does | Go did this. It is [wrong](bugs/held-snapshot-overtaken.md): the hold covers only the `GetMany`'s names |
| Hold the answer and the turns | Right, but a commit whose time runs out there is unknown, though it has been applied |
| **Wait before sending** | Built. It can cost a round trip, and a commit that can't wait is unavailable |

## Appends

A commit for each append would give 12 a second at a round trip of 80 ms, so that wasn't built. Waiting appends are sent as one commit. The question was whether those also need [chains](chains.md).

One client in the far region appended 100 bytes at random moments, without awaiting. Its round trip to a quorum is 80 ms. Three servers and the client shared two cores of a busy machine.
The variants ran in turn, three times each, for 4 s less the first. Every number was checked, and no call failed. Cells are the three runs' p50, and then their p99, in ms.

| appends a second | batches alone | **batches in chains** |
| --- | --- | --- |
| TypeScript, 60 | 128, 130, 132; 169, 185, 175 | 84, 84, 85; 94, 88, 109 |
| TypeScript, 1,000 | 138, 142, 162; 183, 217, 766 | 95, 98, 98; 118, 298, 150 |
| C#, 60 | 131, 129, 127; 300, 169, 169 | 83, 83, 83; 108, 87, 87 |
| C#, 1,000 | 129, 129, 130; 170, 171, 172 | 91, 92, 93; 105, 109, 107 |

Without a chain an append waits for half a round trip on average. The losing side is one word in each client: leave appends out of `chainKind` or `MayChain`.

## The calls' shape

| question | chosen | why |
| --- | --- | --- |
| A wrapper for a failed step, as Go's `StepError` | The step's own error, with a field that names the step | Neither language unwraps. A `catch` of a failed condition should work for a commit too |
| Steps in TypeScript | Plain objects with an `op`, whose unknown fields are refused | `delete` can't name a function. In JavaScript a misspelt condition would otherwise be no condition |
| A snapshot | An array in TypeScript, as `getMany` gives; in C# a dictionary with `null` for the absent | The first can be destructured. C# 6 can't do that, and a missing key would throw |
| A follower in C# | A callback for each entry, with all that have arrived delivered in one frame | A page a frame would fall behind any log with over 60 commits a second. A callback that throws loses no other entry |
| Limits | Checked in the client too | A server hangs up on a frame that is far too large, so the caller would never learn the limit |

## What the checks found

The new conformance rules were written from the two new clients, and three of them failed in Go. One is the `GetMany` above. An unknown commit was withdrawn once for each of its names, which for 128 names is longer than a call's time.
And a server that held a page of a place, but answered pings, was never left.

Each of 40 one-line changes to the rules fails its test. One didn't at first: without its bound on a batch's bytes, Go refuses the batch itself and sends each append alone, which looked the same until a small append followed the large ones.

## Not built

- `test/storm` has only Go's client, and `test/outside` has no bank. So these two clients' transactions and logs meet kills, drains and stalls in the conformance suite, but no network cuts.
- The snapshot of a place, and the reading of a log, are in no order with a client's calls and watches that are under way. Go's are the same.
