# With a lead, a server that was given up can still bring a later time back

**Fixed.** Lost data. It is what the fixes of [two](earlier-recovery-takes-clock-forward.md) [others](recovery-era-dies-with-its-server.md) have left.

**How it shows.** In the simulation of the clocks. The cluster clock leads the wall clocks. One server runs `recover` while its wall clock is ten minutes ahead, and dies. A minute later another comes back,
knows nothing of that, and a recovery gives the first up. If the first is started again, against the advice of `recover`, the clock steps forward by that minute. Objects expire early by as much.

**Cause.** Each recovery's era is numbered by a wall clock, so the earlier has the higher number. Neither side has heard of the other, and from their disks alone it can't be told which came later.

**What was tried.** Eras were first counted, and then the side with more recoveries won, even with every clock right. Wall clocks narrowed it to this case. The views' numbers order two such recoveries no better.
To refuse a server that was given up would end it, but such a server may have the only copy of values that the recovery left out.

**Other ways in,** of which the first is from reading the code, and has no test:

- A server whose time is disputed begins its era only when that ends, and a survivor that disputes it doesn't take it. Nor does a running one that gets the news over a second late, until the next pong. If they restart first, the era is lost.
- The era arrives just before the views. A server that stops between the two has an era of a recovery that may then be abandoned. If the lost servers resume without hearing it, its later time wins when it comes back.
  The views used to wait up to 100 ms for the next tick, and [now leave in the event that begins the era](recovery-era-before-views.md). That has narrowed the window, and not closed it.
  They are still two frames and two saves, so a link that breaks or a survivor that stops can come between them. And the rumour goes to three servers at first, while the era goes with a message to any. The others wait for a later tick.

**Test.** `TestAnEarlierRecoveryByAFastClockTakesNoClockForward` and `TestAnEraWithoutItsViewsTakesNoClockForward` showed it.

**Fixed at last** by [claims](../clock-claims.md). There are no eras. An outage counts, so both recoveries find the same time. A server whose saved lead doesn't fit is unsure, and moves no clock. The two tests are ordinary ones, and the second is now `TestAnAbandonedRecoveryTakesNoClockForward`.
