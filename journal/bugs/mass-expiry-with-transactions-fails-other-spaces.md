# A mass expiry in a space with transactions failed other spaces' calls

**Fixed.** Failed calls. Found by an outside tester.

**How it showed.** While 50,000 names with no tag fell due, over 2,800 of 25,000 calls in the default space failed.

**Cause.** An expiry was noted under its object's name, but ran under its place's. So none ever counted as under way, and their bound held nothing back.

**Fix.** Each is counted from its start to its end.

**Cost.** Such a space deletes at most 256 objects at a time on each server, as was meant.

**It came back** on servers that were short of CPU, since these expiries didn't yield to clients. A server whose loop or disk shows a queue now runs 16 at a time (`yielded` in `core/node/expirer.go`).
A shard doesn't yield if it is watched, short of room or a minute behind.

| three servers on one core | of 25,000 calls, failed | the longest |
| --- | --- | --- |
| before | 1,105 | 2.6 s |
| 16, and two more for each millisecond of the round trip | 597 | 2.0 s |
| **16**, in two runs | 0 | 0.8 s |

So on a busy server, an expiry that nobody watches or reads may be stored a minute late. A backlog that outlasts that minute competes with clients again. [A later fix](mass-expiry-on-short-cpu.md) yields to the other members too.

**Tests.** `TestExpiriesInSequencedPlacesAreBounded` and `TestExpiriesInSequencedPlacesYieldOnBusyServers`.
