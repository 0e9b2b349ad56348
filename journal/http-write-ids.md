# An id for HTTP writes

**Problem.** Chromium sends a request again, even a `POST`, if its connection breaks before the answer. Closing each connection after one answer
[didn't stop that](bugs/preconnected-add-counts-twice.md). Other callers could not safely repeat a write that had timed out.

## What an id needs

An object already records the outcomes of its updates for 10 s, and refuses an id that is older than its records ([read-modify-write](read-modify-write.md)).
That is safe only because **the id has a date, which is the same in every copy**. An `Idempotency-Key` has none. So the whole design is about where the date comes from.

A plain put can't use its own retry rules. Those need each attempt to be run once and to name the one before it, and a browser's copies are the same bytes.
So a write with an id runs as an update, even with no condition. We call the date and a random number a *ticket*.

| where the date comes from | verdict |
| --- | --- |
| The key, as in a UUIDv7 | Not built. It would refuse the keys that every library sends, and any page whose clock is ten seconds off |
| Nowhere: objects match outcomes without their dates | Not built. A repeat after 10 s would silently count twice, and a balancer may take a minute to give a dead server up |
| The same, with the id dated ahead so that it is kept longer | Not built. When a hot object runs out of pages, it would forget a future id, and then refuse every other client until that time |
| The time rounded down, withdrawing the period before | Not built. It costs as much as a record, and covers under 5 s |
| **A redirect, for a browser** | Built. The first request applies nothing, and the second has the ticket in its URL. Pages need no change, and there is no time limit |
| **A record under the key, for anyone** | Built. The first copy creates it with a put-if-absent, and the others find its ticket |

To refuse a browser's write that has no id would have broken every page, and the redirect makes it needless.

## The record

It is an ordinary object with a time to live, in the write's space, under a prefix that the frontends hide. It is named by a digest of the subject, the object and the key.
An internal object was the first idea. But each member deletes those by itself when they expire, under the next tag, which is sound only for a record that is written once.

The outcome is added to the record afterwards, off the caller's path. Without it, every repeat after 10 s could end as unknown. Now only those do whose first server died in between.

No server can tell a forgotten key from a new one, so a repeat after 10 minutes is a second write. That is the one limit that can't be enforced.

## Recoveries

A recovery can keep a write and lose its outcome, and a date [can't show](bugs/http-id-counts-twice-after-recovery.md) that a copy is from before it.
So a ticket also names the last recovery of its object's shard, and after any other its outcome is unknown.

## Refusals

A server can't know that a copy is the first. So once a write has an id, "unavailable" and "full" are answered as unknown, and the update is marked as a retry.
The redirect makes the refusals that it can foresee, while they are still certain. A 401 or 403 is left as it is, since a caller must act on it.

## Measured

The median of 15 calls on new names, in ms, in one run on a busy machine. The caller is beside a server whose nearest peer is 40 ms away.

| | no id | a browser | with a key |
| --- | --- | --- | --- |
| put | 42 | 93 | 177 |
| add | 84 | 84 | 168 |

A browser also pays a round trip to its server for the redirect, and one more if the request needs a preflight. It sends the value twice.
In return it keeps its connection, and so saves a TCP and a TLS handshake on every request, reads included.

The wire is unchanged. The simulator makes no unconditional delete as an update, so we ran 3,650 seeds with its deletes changed to that, half of its timed puts made untimed, and its oracle widened to match.
No rule about updates broke. One seed failed for a disk that had gone back in time and dropped an old copy, which has nothing to do with this.
