# Beside 4,096 other players, a token from a fast clock escaped its ban

**Fixed.** Security. Found by a tester of the clients.

**How it showed.** The login service was 20 s fast, and 4,200 players had each made a request. Another was revoked, and all three servers went on taking her puts.

**Cause.** A server [remembers the dates of tokens that come early](../revoking.md), so that a ban can reach them. It silently dropped those beyond 4,096 subjects, and a fast clock makes every token early.

**Fix.** It remembers 250,000. Beyond that it refuses an early token as unavailable until its date, and says that the clock is wrong. So no token counts that a ban would miss.

Not chosen: one latest date for all that don't fit. One wild date would then lengthen everybody's ban, and servers would take each other's extensions for new bans and extend them without end.

**Cost.** Up to about 20 MB, and a pass over the table at each review of the connections. With a right clock it is empty.

**Test.** `TestNoCrowdHidesATokenThatCameAheadOfItsDate`.
