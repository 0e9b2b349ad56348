# Naming a space in each interface

## The problem

Above a server's router, a name in a space is one qualified string. That lets every cache, queue and watch that is keyed by name work unchanged.
It also makes a space something that text can spell, and three things followed from reading the code:

- A token's prefix `""` covered every string, so each existing "all names" token would have reached every new space.
- An application that passes its users' text as a name could be led into another space. So could a Redis key or a URL.
- Routing clients hash by the length of the shard map, so a longer map would misroute every call of the released clients.

## What was chosen

**One rule at each edge.** Each interface qualifies a name as it comes in, refuses one that starts with the reserved prefix, and takes the qualifier off names that go out.
Only the native protocol carries qualified names, and a token's check splits them again.

| question | chosen | passed over |
| --- | --- | --- |
| a token's spaces | one list, in which all its prefixes apply. `""` and `null` are refused, so a login service's missing value grants nothing | prefixes for each space: two tokens do that, and 8 KB fills sooner |
| an administrator's token that names spaces | refused | holding it to them, which `inspect`, `put-back` and `recover` would have made false |
| what `Space` returns | the same type, sharing all state | a wrapper with its own methods. Helpers would need both types, and in TypeScript a generator or a `then` around a call delays its answer, so that a later one can overtake it |
| qualified names as TypeScript and C# strings | the qualifier is converted apart from the rest | converting the whole. The qualifier isn't UTF-8, so `é` would be escaped in a space, at the price of an exception for each name |
| HTTP's status for a missing space | 400 | 404, which a reader takes for an absent object |
| `__keyspace@*__:` | the selected space | every space, as in Redis: a watch for each, and spaces that the token doesn't reach |
| a backup whose token lacks a space | fails, unless `--space` is given | taking what it reaches, which would leave a new space without backups while the job reported success |
| a restore whose spaces would differ | changes nothing, unless `--allow-other-spaces` | going by name alone. A Redis client would then select another space's data |

The shard map keeps the default space's count where it was, and lists the others in a new field. The released clients already skip routes beyond that count.

`theseus backup` of `c008a149` copies only the default space, and reports success: 4 objects of 13 in a test. The server can't refuse just that, as its hello and requests are those of
any program that calls that client's `ListPage` and `GetMany`. To refuse every whole listing by an old client would break those programs as soon as a space is made.

## What went wrong

- Rewriting `/v1/spaces/S/` to `/v1/` is short, but Go's mux answers an unclean path with a redirect, which would have led `/v1/spaces/S//objects` to the default space. Such paths are refused.
- A watch of one object took every failed read for an outage. In a space that didn't exist it was silent for ever, in all three clients. The conformance test found that.
- The first restore raised one floor for versions. Floors are raised by space, so that a dark home stops no other space's restore.
- A Go call that forgets to resolve its name would use the default space. A test now calls every method by reflection, so that it also covers later ones.

## What it costs

Three servers and the client shared four cores of a busy machine, with a real disk and no emulated delay. One caller put 100 bytes and read them back, checked, under skewed names,
in the default space and another by turns: 1,500 times each, in three runs. These are medians in µs, as default / space.

| interface | get | put |
| --- | --- | --- |
| Go | 508/512, 373/374, 426/435 | 1495/1500, 935/944, 1321/1306 |
| TypeScript | 696/691, 1083/1079, 753/769 | 1582/1583, 2550/2599, 1737/1770 |
| C# | 466/472, 619/639, 599/611 | 1022/1011, 1682/1687, 1545/1562 |
| Redis | 523/532, 389/394, 471/471 | 1401/1415, 895/895, 1126/1121 |
| HTTP | 574/585, 607/613, 580/590 | 1207/1213, 1289/1280, 1253/1272 |

So a space costs about 1%, and 3% in the worst run. The p99s differed by up to a third either way. A Go get makes 17 allocations, and 18 in a space.

The Go and TypeScript clients of `c008a149`, with routing, each made 1,200 calls on six servers, before and after a further space was made. None was relayed.

## One connection, and a dark home

Spaces share a connection, and a client takes calls that hang for a fault of its server. Under `theseus dev`, with one space's home killed, two Go clients read, wrote and watched there for 25 s,
while they put in a space at home, one every 20 ms and one every 3 s. None of those 840 puts failed. But the clients moved 5 and 6 times, at times out of their region, and the slowest put took 154 ms against a median of 2.
Clients now [probe the space that last served them](bugs/dark-space-moves-clients.md).
