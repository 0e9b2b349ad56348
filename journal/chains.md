# Several writes of one object under way

**The problem.** A client had [one write under way for each object](order-of-calls.md), and merged the rest. So a put made at 60 Hz landed once a round trip, and an owner's put once in two.
A player beside the owner of a ball saw 6 to 12 updates a second, 130 to 250 ms late. The same wait set the main job's p99 for hot writes, at two round trips.

The rules are in [client.proto](../proto/client.proto).

## Puts

The order of two puts is the order of their tags. Either may take a second tag, and either may be retried by its relay or its client.

| option | verdict |
| --- | --- |
| The client names each put's time ([built before](order-of-calls.md#a-stream-of-puts)) | Not built again. A coordinator stamps a guess with the time at which it will reach a quorum, which a client can't know, and other clients' writes to a hot object are stamped so |
| The relay holds a follower until its predecessor ends | Not built. It only moves the wait |
| Every put is an update | Not built. It takes two round trips |
| The coordinator freezes a put once it is followed: it takes no second tag | Safe, and measured below. A put whose guess is refused must then wait for its follower |
| **The coordinator picks a time between the two** | Chosen. It is about the follower's own guess, so the first put keeps room for a second tag. The follower's bound is `notBefore`, which batches already passed on |

The first plan had the relay retry a chain's last put. That needed two more rules: a follower keeps `From` though its attempt stored nothing, and its ranges never shrink.
Now the relay retries no put of a chain. The price is that a dead coordinator costs the client's tag range, half a second, even when the relay is another server.

**The coordinator remembers an object's last 256 successes.** Without that, it could refuse any follower whose predecessor isn't open, and the relay could send that again as an ordinary write.
But where the relay is far and the quorum near, the predecessor has always ended, and every follower would cross twice.

**A followed put is retried only to learn its version.** An ordinary retry could give it a tag above its follower's. At first only a chain's last put was retried, and the others succeeded with it.
They then had no version to return, since a reader may have seen one under its real one, so they returned an empty one. `TestADeathFailsNoOperation` failed on that: one death is promised not to cost a put its version.
Now each is retried, and ends as *void* where an inquiry would take a new tag. Nobody has read such a put, so it can have a merged put's version. A death costs up to 16 inquiries for an object instead of one, side by side.

**In a space with transactions** a plain put is an update, but its client doesn't know that. So the relay gives the same answers by other means: a first attempt follows its predecessor as an update does,
and a followed retry follows itself, which is answered from the record or is void.

## Updates

A follower is applied only if its predecessor is on record as applied. The first plan refused it otherwise, and recorded nothing. But then a follower that is in doubt, and whose predecessor never came,
can't be finished under its id, and can't take a new one. So the refusal is recorded, and is answered as *void*, which clients knew already.
A retry then never changes its arguments, and the only rule in the client is that a follower which has done nothing goes back to the queue.

An update's id was a digest of all its arguments, which a follower can't be asked to repeat. A chained update's id covers only the client's own id.
Other updates keep the old ids, or an add that is retried across an upgrade would count twice.

**No new condition was needed.** With `after`, a condition on the version means the predecessor's version.

**An owner's puts now join the object's queue,** so three copies of the owner's own merging are gone. Its lock is renewed beside them. Before, every renewal held them up for two round trips.

Unknown updates are withdrawn one after another, so after an outage the next write may wait for 16 withdrawals. One withdrawal for a whole chain would need a record that lasts as long as the chain, and records are forgotten by the age of their ids.

## What it gains and costs

All figures are from four cores of a busy, shared machine, with round trips of 40, 80 and 120 ms. The floor is 40 ms in regions a and b, and 80 in c.

**A hot object.** `driftline.json --scale 0.15 --calm` doesn't fit on four cores. These runs of 15 s keep its 6,000 clients and one hot object (2,000 writes and 300 reads a second), with six servers and 1,000 other calls a second.
No call failed, and every history was atomic.

| hot writes, in ms, run by run | p99 in a | p99 in c | p99.9 in a |
| --- | --- | --- | --- |
| one under way | 97, 97, 98 | 178, 180, 181 | 106, 108, 108 |
| **chains** | 84, 59, 60, 62, 74 | 158, 100, 103, 104, 124 | 158, 72, 68, 71, 118 |
| chains, with followed puts frozen | 61, 61, 67 | 102, 104, 110 | 95, 92, 108 |
| no order at all | 57, 61, 61 | 98, 100, 103 | 63, 68, 69 |

So in the three better runs, order costs almost nothing at p99. The two worse ones were slower in every region, and we didn't find out why. The target of 20 ms over the floor was met in one run of five, and without any order in one of three.
To freeze puts, drop `tag.Time >= at` from `proposeAbove`.

**A room,** with two headsets that put at 60 Hz. Chains alone, while a watcher still waited for a read, took a pose from 23 to 39 updates seen a second in a, and from 12 to 38 in c. Its median delay fell from 118 to 66 ms, and from 212 to 110.
With events that need no read, in three runs with one writer and one watcher, and no change of owner:

| | seen a second | median delay in a | in c |
| --- | --- | --- | --- |
| a put | 59 to 60 | 43 to 47 ms | 82 to 87 |
| an owner's put | 59 to 60 | 88 to 96 | 168 to 176 |

**Adds.** The p99 of `scoreboard.json` on three servers fell from 252 and 257 ms to 211 and 213.

**Puts that seldom overlap cost the servers what they did:** 210 and 232 µs against 219 and 225, and 34.7 allocations against 34.6.
**Puts at frame rate cost more, since they are no longer merged.** In twenty rooms of five in region c, a call took 489 µs of server CPU against 319, and 1.8 kB between regions against 384 B. That includes the events, of which there were over twice as many.

## In an overload

Merging sheds load: the slower the answers, the fewer the requests. Chains put that off until 16 are under way, so **a cluster that is short of CPU is slower with them.**
A relay whose requests have lately had to queue now refuses followers, which their clients then merge. That wins back about half.

| 500 headsets in c put at 60 Hz, with three servers and the generator on four cores | a put's median, ms | p99 |
| --- | --- | --- |
| one under way (`MaxChain = 1`) | 157, 171 | 243, 455 |
| chains | 578 to 639, in four runs | 1,188 to 2,179 |
| **chains, with followers refused** | 320, 375, 381 | 1,004 to 1,237 |

No call failed. The sign of overload is a wait of a whole round trip. Earlier signs are tried below.

Before that rule, we also overloaded the cores with the hot object above, 20 servers and 5,000 other calls a second. Without chains, four runs had a p99 of 0.43 to 1.1 s, and no failure.
With chains, four had 0.55 to 2.8 s, with 4 failed calls in one, and a fifth collapsed and failed 24,544.

**That collapse doesn't need chains, and the rule doesn't prevent it.** The same run was repeated while other tests shared the cores. Calls failed in five runs of five with the rule, in the one run with `MaxChain = 1`, and in two of five at `fe4c0029`.
In each collapse that we looked into, the generator had under one core against the twenty servers, and ran seconds late. Its clients then gave up their servers, and failed to dial others.
So that run measures starved clients. Whether this build tips over sooner than the old one is still open.

With the generator on three cores of its own, and nine servers on one, nothing collapsed and no call failed. Here 100 of 600 clients write the hot object. Each cell is one run of 12 s, and gives all calls' p50/p99 in ms.

| a relay refuses followers | 4,000 hot writes and 1,500 other calls a second | 7,000 and 1,500 | 7,000 and 5,000 | puts of 350 headsets at 60 Hz |
| --- | --- | --- | --- | --- |
| (`fe4c0029`) | 173/412 | 117/272 | 823/2,359 | |
| (`MaxChain = 1`) | 173/430 | | | 145/212 |
| **while requests queue** | 338/1,016 | 228/680 | 1,073/2,966 | 213/506 |
| also while its writes take over 300 ms on average | 195/594 | 246/1,286 | | |
| also while events wait over 10 ms for its loop | 164/473 | 206/635 | | 254/668 |
| also for 2 s after they have | | 167/627 | | 159/326 |
| always | | 152/348 | | 153/295 |

So chains make an overload's p99 1.3 to 2.5 times as long. The earlier signs won in one column and not in the next, and their cost to a healthy room wasn't measured, so none was taken.
[A patch](chains-overload.patch) has them all.

## Tests

`spec/chain.pml` and `spec/after.pml` are searched in full, and catch their twelve planted bugs. The simulator's `TestChains` passed 15,000 seeds.
It catches ten of the fourteen bugs that are planted in the code within 200 seeds. One took thousands, and has a script instead. Three have a scene, since its seeds have no sequenced places.

A tester who wrote none of this drove all three clients at frame rate, with puts, adds, conditions, deletes and rival owners whose locks were deleted. Calls were cancelled and timed out, while servers and clients were frozen, and servers killed, restarted and drained.
It checked each answer against its client's order, that no refused write was seen, that no get was older than an earlier event, and that every watch caught up with deletes and expiry.
Eight runs of about a minute found nothing. They covered homes, sequenced places, values of up to 400 KB, and the TypeScript and C# clients of `c008a149`.
The same check caught a relay that ignores `after`, and a copy that tells watchers without a quorum.

## What went wrong on the way

- The relay forgot old puts only when new ones came. The simulator's check of an idle server's memory failed in 7 seeds of 4,000.
- In C#, a chained put made 1,507 bytes of garbage, against a limit of 1,024. With its bookkeeping pooled it makes 968, and a single put 989.
