# Rights by verb

**The problem.** A game's developer found that the right to take a ball was the right to overwrite it, or to lock it for good under another's name.
Whoever could chat could erase the chat. A token had to list its rooms, held about 60, and couldn't be replaced before half of its time had gone.

## Enforcing a hold

`Own` is a client's recipe: a lock with a time to live, and compare-and-swap on the object. It works in any space, so the lock and the object may be on different shards.

| option | why not |
| --- | --- |
| check the lock in the same transaction | only in a space with transactions, and rooms' live state is seldom in one |
| keep the owner in the object's record | a new format on disk and on the wire, which every member must know before anyone may use it |
| read the lock before each put | a third round trip for each frame of a ball, and followers would overtake each other. It is also unsafe: versions are easy to guess, so a put that passed the check could name the next owner's version, and land after it |
| **have the client's server keep the client's own invariant** | chosen |

That invariant is that an owner swaps only a version which it made, or saw before it last saw its lock. The server remembers one such version for each object that a subject holds.
A put that names it goes straight on. Any other costs a read of the object, and then one of the lock. No clock is needed for safety, and nothing changes between servers, so this works during an upgrade.

- **Any other version is answered from the read.** One that doesn't exist yet could be a guess, and `TestNoSwapOfAFormerOwnerFollowsTheNextOwners` fails if it is sent on.
  A stale one can't match, so the first design sent it on, for the sequencer to say whether an earlier attempt had been applied. But a swap that loses earns its server a turn.
  With 3 such calls a second, a stranger cut an owner from 94 puts in 8 s to 51, and from 184 to 69 in a space with transactions.
- **An attempt that may not be the first is recalled.** It goes on in the form of a withdrawal, which applies nothing and takes no turn, and gets the recorded outcome. So a refusal is true of every attempt.
- **The lock's version is remembered too.** With a read before it, a release took 240 ms over three regions, against 89 ms under the right to write.
- **The lock is read again every half second, beside the puts.** Otherwise a former owner that keeps writing could make the next one lose every swap, for as long as the old lock would have lasted.
- **A reading is trusted for a second, and only for our clients' puts.** It once lasted as long as the lock, and [a former owner wrote 15 s late](bugs/former-owner-writes.md).
- **The label is the subject.** So the lock's value says who may renew it, with no hidden record, and nobody can show another player as the owner.

`hold_ms` bounds a lock's time to live, and not the number of renewals. A bound on the whole hold needs the time at which it began, which nothing stores. It would gain little: the owner could release and take again in one packet.
A player who won't let go is for the backend, which can delete the lock.
A former owner's put is *denied* until the next owner has written. Our clients then look at the lock, so that the application hears that its ownership has ended, as it does with any other token.

## Adds

An add of any sign and size can set a counter to anything. The server refuses one that could take the total below zero, so a modified client can't leave out its `min`.
It could have added that bound by itself, but clients merge and chain adds that have none, and expect no failed condition from them. A bound on the size of one add fails in the same way, as ten adds of 1 arrive as one of 10.

## Many places

| option | why not |
| --- | --- |
| a star in `write`, as in `{*}/p/ada/` | today's tokens would gain rights. A login service that puts a player's name into `{NAME}/` would give the player called `*` every bag |
| the same, behind a claim that turns stars on | that player still gets every bag |
| an object in place of a string | an older server refuses the whole token |
| **claims of their own, such as `write_each`** | chosen. An older server ignores them, and so grants less |

## A new token on demand

Tokens are numbered by when they were asked for, and a connection never goes back to an earlier one. Without that, a routine renewal that was slow to come, or a connection that was being made, could undo a refresh.
