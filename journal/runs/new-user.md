# A new user's try, and upgrades by hand

Unless another commit is named, this was at `9ce92ed0`, from a clean clone, on two cores of a busy machine. Go's build cache was empty, and its modules were already downloaded.

## The README's two commands

| command | result |
| --- | --- |
| `demo` | Passed in 149 s, with the build. No call failed |
| `./test.sh` | Passed, but in 789 s, where it has 720 |

Node, Mono, Chromium and Spin were installed, so nothing was skipped. The steps took 125, 345 and 263 s, and the simulator 52 s more.
So leaving out seeds could not have been enough: the steps on real clusters had to shrink too. `test/slow.txt` now also has the simulator's storms, about 150 s of CPU, and seventeen tests on real clusters.

One test ran though it was in that list. `^TestChains/(typescript|csharp)$` has no `$` before its slash, so it partly matched `TestChainsInASequencedPlace`, and Go looks no further than the first match. Each part is now anchored.

**At `27fe3807` it then passed in 688 s, with a warm build cache** and no cached results. The steps took 79, 289, 277 and 40 s. A first run also compiles the tests, and may well take over 720 s.
The faults took no less than before, though fewer ran, and we don't know why. One more run, at about `029bfe25`, was stopped after nine minutes to free the machine. Its first two steps had taken 100 and 278 s.

## Snippets and clients

Each row had a fresh `theseus dev`, and a project outside the checkout. A snippet's output had to equal the document's.

| documents | clients and command line | programs and commands | differed |
| --- | --- | --- | --- |
| the guide and the TypeScript page | the same build's | 63 | 0 |
| those of `c008a149` | `c008a149`'s | 38 | 0 |
| those of `c008a149` | the new ones | 38 | 0 |

| client | installed from | ran |
| --- | --- | --- |
| Go | the checkout; a `git archive`; a local git URL, with `GOPRIVATE` and `insteadOf` | the two headsets |
| TypeScript | its folder; `npm pack`; `git+file://` | writing at frame rate |
| C# | `npm pack`; a clone of a local git URL | `Ball.cs`. Both snippets of its page ran too, beside a stub of `UnityEngine` |

The `Ball.cs` of `c008a149` kicked with its own client and with the new one. Nothing was tried in Unity, or by hand in a browser.

The guide never made a home, or put a ball, a trade and a chat together. It didn't say that the second terminal needs the `PATH` too, or that snippets build on each other. It now does.

## Input as people type and save it

Of ninety mistaken or odd commands on spaces, transactions and logs, over the command line, HTTP and Redis, one kind was misread.
**`--keep 010` kept eight entries,** and `--after 010` began at the ninth, since pflag reads octal. HTTP read ten. Every whole-number flag now reads ten too.

A transaction's JSON was saved in 25 ways, and sent by the command line and by HTTP. Fifteen gave the expected result. Ten were refused, such as a trailing comma or a number in quotes, and none was misread.

These were left as they are:

- `--space ''` is the default space, and `--home '' --survive ''` is no home. So a script's unset variable goes unnoticed.
- `--ttl 7d` is refused, with Go's own message, which doesn't suggest `168h`.
- `GET /v1/spaces/market`, with nothing after it, is refused with a message about percent-encoding.

## Old disks and backups

Four servers with TLS ran in three regions, under a loop that restarted them as the systemd unit would. The old build's client wrote 10,000 names, among them every single byte, names that aren't UTF-8, and names of 1,024 bytes.
Values ran from empty to 1 MiB. There were deletes, rewrites, counters near the limit, swaps, and times to live that were set, renewed, removed or left to run out.
With `a7246072`, a space with a home and one with transactions got 2,000 more each. The old build then took a backup, and 32 writers went on into the upgrade.

Afterwards the old and the new client each read every name, and listed every space. Value and presence had to match the last acknowledged write, or a later unknown one. So did the version, where the write had returned one, and the expiry, within 3 s.

| from | how | names | wrong | wrong after restoring its backup into a new cluster |
| --- | --- | --- | --- | --- |
| `c008a149` | the changelog's steps: install, then SIGUSR1 to all | 10,940 | 0 | 0 |
| `c008a149` | SIGKILL to all, in a drain and a join, with 1,333 shards moving | 11,226 | 0 | 0 |
| `c008a149` | `restart --all` by mistake, and then the steps | 11,312 | 0 | 0 |
| `a7246072` | the steps | 15,211 | 0 | 0 |
| `a7246072` | SIGKILL, with 1,307 shards moving | 15,156 | 0 | 0 |
| `4d7cf3e` | a backup in format 1, of puts and deletes | 10,000 | | 0 |

With `a7246072`, eight places also took commits until one failed. Each was whole afterwards, and had every acknowledged commit.
In the first row the cluster was settled 7 s after the signal. The drain that was killed did not go on by itself: its server came back as a member.

Three more runs were spoilt by the harness, and repeated. One gave `4d7cf3e` an empty value, which it refuses. One killed its writers before they had saved their record, so their 867 names counted as extra.
One ran out of time, as `restart --all` waits five minutes for the refused server.
