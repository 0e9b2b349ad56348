# Several writes of one object under way

**The problem.** A client had [one write under way for each object](order-of-calls.md), and merged the rest. So a put made at 60 Hz landed once a round trip, and an owner's put once in two.
A player beside the owner of a ball saw 6 to 12 updates a second, 130 to 250 ms late. The same wait set the main job's p99 for hot writes, at two round trips.

The rules are in [protocol.md](../docs/protocol.md#chains).

## Puts

The order of two puts is the order of their tags. Either may take a second tag, and either may be retried by its relay or its client.

| option | verdict |
| --- | --- |
| The client names each put's time ([built before](order-of-calls.md#a-stream-of-puts)) | Not built again. A coordinator stamps a guess with the time at which it will reach a quorum, which a client can't know, and other clients' writes to a hot object are stamped so |
| The relay holds a follower until its predecessor ends | Not built. It only moves the wait |
| Every put is an update | Not built. It takes two round trips |
| The coordinator freezes a put once it is followed: it takes no second tag | Modelled, and safe. But a put whose guess is refused must then wait for its follower |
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

## What went wrong on the way

- The relay forgot old puts only when new ones came. The simulator's check of an idle server's memory failed in 7 seeds of 4,000.
- In C#, a chained put made 1,507 bytes of garbage, against a limit of 1,024. With its bookkeeping pooled it makes 968, and a single put 989.
