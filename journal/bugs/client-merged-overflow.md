# Merged adds hid an overflow

**Fixed.** Wrong answer. Found by the outside review.

**How it showed.** At the largest value of a counter, unawaited adds of 5 and -5 were sent as 0. The second was acknowledged with a total that no order gives.

**Cause.** Only the sum reached the servers.

**Fix.** A merged add carries the lowest and highest of its partial sums, and overflows if either would. The client then sends the adds one by one, as after any refusal.
Merging only adds of one sign would have let a mixed stream build a backlog without end.

**Cost.** Two fields in the client's and the peers' updates. An older build ignores them, so the bug can show until an upgrade is over.
They are left out of the write's id, or two builds could give one add two ids.

**Tests.** `TestMergedAddsHideNoOverflow`, and "merged adds come with their bounds" in `TestRules`.
