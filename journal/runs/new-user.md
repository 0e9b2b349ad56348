# The documents, as a new user follows them

The first run and the last began with a fresh `git clone`, on two cores of a busy machine, with Go's and npm's caches warm. The old clients are those of `a7246072`, against the same new servers.

## What was run

| what | at `f84ebdee` |
| --- | --- |
| `go run ./cmd/theseus demo` | Passed in 1 min 41 s, with its build. 42,252 calls, none failed, and no violation. |
| `theseus dev` | Served after 4 to 6 s, and exited 0 on Ctrl-C. |
| The README's Go lines in a module of their own, and its Redis and HTTP lines | As described, with the old client and the new. |
| Both ways to install the TypeScript client | Both worked, old and new. npm warned that it doesn't yet cover the `prepare` script. |
| The guide's four Go and three TypeScript programs, its ioredis program, and all its commands; the TypeScript README's program | Each printed what the page shows, old and new. The old run used the old guide and the old command line. |
| The C# README's script, with stand-ins for Unity's two classes; `Ball.cs` | Both ran on Mono, old and new. |

| what | at `d1f1ade2` |
| --- | --- |
| The guide's redis-py lock, with Debian's 4.3.4 | As the page shows. |
| The dashboard and the plaza, in Chromium | Both connected, with no error. A write at home took 4 ms. |
| One ball and three clients, while each of six servers was killed and restarted | C# and the page made 185 kicks each, and `redis-cli` had 181 answered and 4 failed. The ball moved by 551, and all three showed one number. |
| The operating guide with a `production` build and TLS, on loopback: `init`, spaces, a move, tokens, a backup and a restore into a second cluster, a rotation, `restart --all`, `replicas 5` and a drain | Each did what the page says. |

**All of that was run again at `a9bbc19d`,** with the old clients and the new, and passed. The demo took 1 min 21 s, and failed no call. Every metric that the pages name was served.
In the ball game with the old C# client, one of `redis-cli`'s five failed kicks had counted, as the guide says it may. A few fixes landed after that commit.

## What was found

No bug of the product. The guide advised a second client, for a bug that had been fixed. [The other corrections](../promises-settled.md) came from reading.

## Not run

A newer redis-py, since this machine doesn't reach PyPI. Unity, systemd, Docker, Kubernetes and S3. The README's second command, `./test.sh`, is in [the results](../../results/ci.md).

## Again at `6a5b73f5`, after the pages were shortened

This trial began from the README, and read no source until the commands had been run. It had a fresh clone, two busy cores, and a warm Go cache.

| what | result |
| --- | --- |
| The demo | Passed in 1 min 23 s, with its build: 42,252 calls, none failed, and no violation. |
| The guide's room in a module outside the checkout, and the README's Go, Redis and HTTP lines | As described, after `go mod init`. |
| Both ways to install the TypeScript client | Both worked. npm still warns about the `prepare` script. |
| The guide's other Go programs, its TypeScript and ioredis programs and its commands; the TypeScript README's two programs; one kick from `Ball.cs` | Each printed what the page shows. |

No answer was wrong. These went wrong, and the pages now say better:

- The README's `go mod edit` failed in a new folder, since it didn't mention `go mod init`. Nor did it say that the first npm command makes a link.
- "Three figures are one for each region" was unclear, and "3% above calm" seemed to compare 90 ms with the table's 54.
- The guide didn't say that closing a client keeps its ownerships until they expire. It used `Totals` and "shard" without explaining them.
- "A dead server is replaced in about two seconds" read as if a new server were started.
- The conditions told an operator to wait for a draining server to log that its data is safe, but the log uses other words. Several other sentences there needed the source to be understood.

**Left as it is.** A refused `Own` says only `condition failed: the object has version 000…002`, in 72 digits. It is the first error that the room's reader meets, and names neither the object nor its owner, though the error's `Current` has the owner. All three clients have since been made to name both.

**Not run.** `./test.sh`, the redis-py program (pip found no package), the pages in a browser, the ball game's kills, and Unity.
