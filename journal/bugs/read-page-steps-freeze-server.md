# A page that carried steps froze a server

**Fixed.** Hang. Found by an outside tester.

**How it showed.** After one `OP_READ_PAGE` with 84,000 steps, another client's ping took 20 s.

**Cause.** Steps were decoded for every operation on a place, and counted only for two. The limit on new names then compared each with all the others, on the event loop.

**Fix.** The [table of operations](../operations-table.md) lists each operation's fields. Any other is refused, both in a frame and in `Request.Validate`.

**Cost.** A request with a field that its operation doesn't use is now invalid. None of our clients sends one.

**Test.** `TestARequestIsJudgedBeforeItIsDecoded`, and "a page with steps" in `TestEachStepOfATransactionNeedsItsOwnRights`.
