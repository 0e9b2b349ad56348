# The outside check of release 0.5

[The verdicts](../../results/promises.md) have the last runs. A language model that wrote none of the product made these checks.

## The problem

`test/storm` had only the Go client, Redis and HTTP, and its kills kept the page cache. The log's commits had changed, and logs, keys and revocations were new.
It now drives the TypeScript and C# clients through the conformance suite's drivers, so that no second driver exists. Each server has an ext4 volume, which a power cut shuts down unflushed.

**Can it see a missing sync?** A build that never synced its log passed without volumes, and failed with them. So did one that synced every twentieth commit.
Both failed as clusters that didn't come back, and not as stale reads. No run has shown that it would catch a write that is acknowledged a moment before its sync.

## What it found

- **A revocation missed a half-cut server.** That server reached the revoking one and a space's home, but no majority of the list's shard. Peers were told only if storing was slow, so a revoked token wrote there until the cut healed. A random pair of cuts showed it, after the same script had passed. Fixed in `2cec502c`.
- **`status` prints `put-back` commands that can't succeed.** After a `recover` in a space with transactions, it names the hidden records of `Idempotency-Key`s as held back, and `put-back` refuses their names as reserved. It also went on naming two places that served again, for the 100 s that it was watched. Seeds 78126 and 78129 showed this. Open.
- A call on a place that is held back says only that its servers are overloaded or silent.
- `top`, asked at a server that was cut off, gave that server's load as the total. Fixed.

The check's count of places that an operator released includes the commands that failed.

## What it didn't

32 seeds at `f2b5d8f3` passed. At a 0.4 server, tokens with the new rights were only denied. Quotas held in 26 ways of filling a part, through faults, on an old disk, and after a restore and a recovery.

## Wrong guesses

- A repeat under a key got 412 with no object, which the check read as an absence. The OpenAPI file allows that answer.
- A destroyed region's copies seemed never to be remade. The default space had no list of regions, and so waited its 15 minutes.
- The first overload had calls 4 s past their deadlines, beside two other seeds on five cores. Alone it had none.

## Tests that their authors changed

Each was read by someone who didn't write it. None was run again for this.

| change | verdict |
| --- | --- |
| TypeScript's test of retries takes an absent zero | As strict: any other value fails |
| The test of a backup beside an older server is no longer expected to fail, and its hook fires on any listing | The same assertion. Its author says that it fails on the old code |
| The oracle lets a far copy lack a log's head that only passes expired entries, and then walks entries in place of indexes | Looser, only by what the far copy would do itself. The second change gives the same verdicts, as names sort by index |
| The oracle lets a call from before a recovery find a version that an inherited write replaced | Looser, and right: that call can be ordered before the write |
| The oracle excuses one gap, under a create on a tombstone that a restore moved | Looser, in that one shape |
| "Conditions are not merged" has a second put | Stricter |
| The rule of the throttle sends three large puts, not four | The same assertion. The Go client's window is less likely to satisfy it by accident |
| A survivor syncs before a test of recovery kills it | That is the test's premise. No assertion changed |
| The overload on uneven disks raises its load until calls fail | As strict: every round has the same limit |
