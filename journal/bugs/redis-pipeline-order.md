# Running a Redis pipeline in order kept old writes alive

**Fixed.** Lost data, in a change that was never released. Found by a tester of fixes.

**The limit.** Pipelined commands on different keys may take effect in any order, as the documents say. In Redis, whoever sees the flag of `SET data`, `SET ready` also sees the data. Here that takes a `PING` between them.

**The attempt.** `377ec2b2` ran a connection's commands one after another. Its tests of order passed.

**How it showed.** Ten connections each sent eight `GET`s and a `SET` to a server that was cut off, closed after 12 s, and wrote the key elsewhere. After the heal, all ten keys had the old value, in both of two runs. Before the change none had.

**Cause.** Each command got its 5 s when its turn came, so a queued write could begin minutes after it arrived.

**Fix.** The change was undone. To count a write's time from its arrival would refuse the end of any long pipeline, since one connection did only about 25 commands a second across regions. That rate alone breaks programs that share one connection, as Node's clients do. The limit stays.

**Left to try.** Reads in a row could run at once, and then again to see that no version has changed. Writes in a row have no such way.

**Test.** `TestDifferentKeysRunAtOnceAndAnswerInOrder` fails if a command waits for other keys.
