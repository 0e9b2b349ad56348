# A long Redis `DEL` went on after a close that a full buffer hid

**Fixed.** Lost data. Found by a tester of fixes.

**How it showed.** A caller sent a `DEL` of 3,000 keys with 500 KB of pipeline behind it, waited 2 s, closed, and wrote one of the last keys elsewhere. The `DEL` then removed that: 12 times of 12, with no fault.

**Cause.** The close lay behind unread bytes, and a `DEL` sends no answer that could draw a reset until it ends. Writes that were under way excused the next ones from the rule about input that has stood still.

**Fix.** No write of any command begins behind input that has stood still for a second, and may hide a close. If other writes are under way, the server first reads ahead, which either brings the close or shows that there is none (`callerIsThere`, in `hangup`).

| option | why not |
| --- | --- |
| refuse every write after a second with no answer | it [failed the `DEL`s of callers that were still there](reset-is-not-drawn.md), half done |
| draw a reset between batches | that takes a byte of the reply, and even the first depends on the outcome |
| read ahead at every full window | any bulk load would fill the backlogs that blocking clients need |

We put 100 KB to 90 MB behind a `DEL` of 4,090 keys, and closed after 2 s. Before, all five sizes lost the later write. Now none does, with or without TLS. Callers that stayed were served in those runs, but that doesn't hold in general: a tester of the fix saw one lone `DEL` fail with 70 MB behind it, at a farther server.

**Cost.** Such a pipeline takes up to 16 MiB of backlog for each second of the command, and its writes are refused if there is no more room.
All connections share the room, so [other callers' `DEL`s can fail too](read-ahead-refuses-staying-callers.md). That bug is open.
A script that closes its own side behind one looks like a caller that has gone, and is now refused too. We saw that with 500 KB behind the `DEL`, and not with 50 KB, which hides no close.

**The first form caused a bug,** which that tester found. Reading ahead marked the connection for good, so a later close of one side was refused too: 30 writes of 30. The mark now [ends with the next answer](quit-hides-close-from-long-del.md).

**What is left.** Writes go on for about a second after a hidden close, and for longer if the close is slow to come: on a link of 4 Mbit/s, deletes went on past that second. They also get another second if reading ahead runs out of room part way. That belongs to [the open bug](unanswered-write-undoes-later.md).

**Tests.** `TestALongCommandEndsAfterAHiddenClose`, `TestALongCommandEndsIfThereIsNoRoomToLookForAClose` and `TestTheWritesOfOneLongCommandAreNotRefused`.
A second reader found that the fix had loosened the first and the last. The first again has a limit of three seconds, less any stall of the machine. The last again covers input that stays unread.
