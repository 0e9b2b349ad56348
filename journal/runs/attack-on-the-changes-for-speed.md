# An attack on the changes for speed after `423a2fdf`

A tester who had written none of them tried three sets of changes: those to the server's hot path (the share of a commit, reused objects and calls, values sent ahead, overdue queries), the list of held shards, and the clients' shorter tag ranges.
At first they were three branches, merged by hand. The later runs are of `567090cb`, with the clients' branch. Everything ran on three cores beside a whole CI, mostly once, so times are rough.

## Found

| what | state |
| --- | --- |
| After one death, reads sent their values to a stand-in and filled a thin link. Up to 678 of 9,001 failed, where none had | [fixed](../feeling-a-death.md#a-read-sends-its-value-to-a-stand-in-with-the-query) |
| A snapshot that was open across a recovery could show a torn place. This is older than the changes | [fixed](../bugs/snapshot-across-recovery-is-torn.md) |
| A seed in which a disk dropped a copy that a chosen configuration named | [the oracle's fault](../bugs/oracle-holds-disk-to-lost-consent.md), fixed |
| On a very slow disk, held chunks were fetched about twice. No call failed | fixed by `03f29527`; see below |
| Seed 8000000607 at `567090cb` and `29c0a7a5`: after `put-back`, a snapshot shows the heir's stored state, which is whole. The oracle expects the commits of the heir's old proposal too | open, and not traced |
| Seed 8000000776 there: an add is told a version that "a recovery has given up", though the heirs hold the next one | [the oracle's fault](../bugs/oracle-gives-up-a-version-that-was-built-on.md), fixed |
| Seed 8000001488 of the merged branches: an object is deleted 1.75 s early | not traced; it passes at `567090cb` |

## Held chunks

Three servers and a newcomer with an emulated disk, while a client writes. No call failed, and none of these hung.

| the newcomer's disk, and the event | before: s; MB fetched | with the share |
| --- | --- | --- |
| 10 MB/s, a drain of 150 MB, beside 6 MB/s of puts | 21; 166 | 32; 167 |
| 5 MB/s, the same beside small puts | 36; 151 | 47; 178 |
| 3 MB/s, a death, 130 MB | 66; 147 | 76; **232** |
| 2 MB/s, a death, 120 MB | 84; 129 | 110; **272** |

By reading, a chunk that waits beyond `timing.PacedPull` ends its pull, and still takes its share before it is thrown away. With `03f29527`, which bounds that wait, the last row is 83 s and 149 MB.
Before it, drains also ended when the newcomer and its source were paused, and when two sources were killed and started again.

## What held

- **Reuse.** A build whose pools never give a struct back leaves a stale pointer at zeroes. It showed none in about 4,500 seeds, a third each from 7100000, 8000000000 and 8500000000. Each callback of package `register` and of the router was also read for its pin.
  Three of the ordinary seeds failed a count of an idle server's items. At `567090cb` all 1,500 pass.
- **Faults.** That build ran as seven servers through 14 deaths, drains and long pauses in 80 s, with plain, homed and transactional spaces. None of 35,203 gets, puts and adds failed. No read was stale or of another name, and 16 counters were exact.
- **Short tag ranges.** With a server stopped for 300 ms every 17 s and deadlines of 1 s, one Go call of 35,203 ended as unknown, and none with the earlier client.
- **Values sent ahead.** Reading found none that a read would not have written back.

**Not tried:** a full disk, TLS, the TypeScript and C# clients, five copies on real processes, and the new table of names other than through these runs.
