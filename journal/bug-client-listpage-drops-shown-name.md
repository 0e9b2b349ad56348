# A full last page left out a name that its client had just written

**Fixed.** Wrong answer. Found by a tester of the fixes.

**How it showed.** Go's `ListPage` with a limit of 2 was under way, and the same client created a third name. The page then came with two names and no cursor, which says that there are no others.

**Cause.** The client adds such names to the last page, and then cut the page down to its limit.

**Fix.** It asks for the page again. The server then has the name too, and gives a cursor. Only Go has `ListPage`.

**What it costs.** A second request, in that race.

**[What remains](bug-client-long-listing-lacks-new-name.md).** A listing of over 10,000 names, or one taken by several calls of `ListPage`, may still lack a name that was created after it began.
To add that name at the end, and yet give no name twice, the client must know whether an earlier page had it. A put doesn't say whether it created its object, so that takes memory for every name listed, and a cursor may go to another client.
To fail instead would keep a busy client from ever listing. Such a listing shows no value, and lacks no name that existed from its start to its end.

**Test.** `TestAFullLastPageLeavesOutNoNameThatItsClientHasWritten` in `client`.
