# One death left puts with a time to live unknown

**Fixed,** before any release. Failed calls. Found by a tester, with seed 408 of [the storm](../../test/storm/README.md).

**How it showed.** Six servers took puts of new names, and three were killed, one at a time. Of 22,337 puts with a time to live, 61 ended as unknown at their deadline.
None failed without a time to live, or at `d2bf2791`. Tests that write one name again and again missed it, since a later put lets the retry succeed.

**Cause.** Two changes met. Since `4dc5a2ef` a coordinator's own vote for a date [counts as forgotten](wrong-timer-moves-expiry.md) until an answer has checked its clock.
Since `b834da02` an attempt whose offer is with a silent member ends at once, before it has asked anybody else. So nothing checked the date, and every inquiry lacked both the coordinator and the dead member.

**Fix** (`register/dating.go`). The copy remembers such a guess for as long as a retry may come. The retry's inquiry then checks it, whether that reaches this server or is answered to it.
If a stamp has meanwhile shown the clock to be behind, the vote stays forgotten. The same puts then all succeeded: 22,599 through kills, and 22,762 through freezes.
So did 64,000 puts and adds of new names from all three clients, in four kinds of space, through five kills and five freezes.

| option | verdict |
| --- | --- |
| Let an attempt with an unchecked date run on | Not built. It would keep the slower path for just those puts, and an attempt can end unanswered in other ways |
| Keep the clock's state in the vote's entry | Not built. Every entry of every vote log would grow |

**What is left.** A coordinator that restarts has lost that memory, so its vote stays forgotten. It takes a second fault to fail the put then. `spec/dating.pml` was not extended: the check is the same, on a later message.

**Test.** `TestARetryChecksTheDateOfAnAttemptThatHasEnded`, with two planted bugs.
