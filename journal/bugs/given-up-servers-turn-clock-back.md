# Servers that a recovery gave up turned the clock back when they got seats

**Fixed.** Wrong answer. Found by a developer, and shown in the clock's own simulation.

**How it showed.** With a lead, two servers of three are given up. They start behind a cut, and an operator's word leaves their outage out. After the heal they get seats, and the heir's clock goes back by that outage.

**Cause.** They take the heir's time once they hear of the recovery. But everyone still had their readings from the handshake, which counted as soon as they had seats.

**Fix.** A peer's differing reading is dropped when it gets a seat, if it dates from before that peer had heard of a recovery (`forgetGivenUp` in `core/clock/reading.go`).

**Cost.** None.

**What stays.** In [the other cases](lead-clock-goes-back.md), a later time has run on unheard while a quorum dated objects by an earlier one. One of the two must give way, and to go forward would end lives early.
To rule that out, every cold start would have to hear every member, and `confirm-time` would have to go.

**Test.** `TestServersThatWereGivenUpTurnNoClockBack`.
