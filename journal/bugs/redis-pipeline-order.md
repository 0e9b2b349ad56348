# Pipelined Redis commands on different keys took effect in any order

**Fixed.** Wrong answer, though the documents allowed it. Found by a review of the documented limits.

**How it showed.** In Redis, whoever sees the flag of `SET data`, `SET ready` also sees the data. Here the flag could come first, and `GET ready`, `GET data` could read the data first. Node's clients pipeline without being asked.

**Cause.** [For speed](../redis.md), a command waited only for earlier ones on its own keys.

**Fix.** A connection's commands run one after another. A reply that doesn't fit needs no second run any more, and a stopping server refuses the commands that it has queued and not begun.

**Cost.** A pipeline takes the sum of its commands' round trips. By the earlier measurements, 100 `GET`s across regions take 4.1 s, where they took 49 ms. So one connection does about 25 commands a second there. A command that waits for a quorum holds up all behind it, and those may begin long after they were sent. `MGET`, `EXISTS` and `DEL` still work on their keys at once, and `GET`s of one key in a row share a read.

**Not built.** Reads in a row could run at once, and then again to see that no version has changed. That would win back most of the cost for reads.

**Test.** `TestCommandsOnDifferentKeysTakeEffectInOrder` and `TestAGetSharesNoReadAcrossAnotherCommand`.
