# A time that an operator's word had left behind passed for the current one

**Fixed.** Lost data. Both cases were known from reading [an earlier fix](word-beside-cut-off-member.md), and the conditions excused them. The clock's own simulation now shows each.

**How it showed.** With a lead, `confirm-time` leaves an outage out, while a server behind a cut may run on by the later time.

- A server that had the word restarted, with its clock set forward by just that outage. It took the later time, and the clock gained a minute.
- The word named a shard's majority as stopped, but they ran on. At the heal they outvoted the first server that they met, and stayed confirmed while its objects reached them.

Either way, what the earlier time had dated could expire early, and a lock could have two holders.

**Cause.** Servers told the two times apart only by their readings and by counting heads.

**Fix.** Each time carries the number of such words that it has been through (`core/clock/words.go`). Servers save it, and take it from peers that have the same time.
An unsure claim accounts for no time with a lower number. And a clock that is contradicted by a peer with a higher number stays confirmed only with a quorum. The handshake carries the number, so it comes before any vote.

This was once rejected as "dates that say which clock gave them". But a date reaches the later clock only through a link, so it is enough that the clocks say. Unlike [lines of time](../clocks.md#lines-of-time), the number never moves a clock, so two recoveries that never met needn't be ordered.

**Cost.** A pong has 8 more bytes. The saved claim has a third number, and older disks read as zero. Servers that were falsely named still give their time up, so what they dated expires late.

**Tests.** The last case of `TestAServerThatRanOnJudgesNothingBesideOneThatWaits`, `TestServersThatWereFalselyNamedAsStoppedJudgeNothing`, and `STEPS` in `spec/claims.pml`.
