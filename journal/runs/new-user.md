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
