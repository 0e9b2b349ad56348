# A long or paged listing can lack a name that its client has just created

**Open.** Wrong answer. Found by a tester of the fixes.

**How it shows.** A client lists over 10,000 names, or takes several pages with Go's `ListPage`. Meanwhile it creates a name that the cursor has passed. The listing ends without it, though the put had returned.
No name is missing that existed from the listing's start to its end.

**Cause.** To add such a name at the end, and give none twice, the client must know whether an earlier page had it. It remembers 10,000 names of a listing, and nothing between calls of `ListPage`.

**Tried.** Shorter listings, and [a single page](bug-client-listpage-drops-shown-name.md), get the name. To remember every name needs memory without bound, and a cursor may go to another client. To fail instead would keep a busy client from ever listing.

**To try.** Check each page against the names that have been shown meanwhile, and ask the server whether the cursor had passed one when it was created. That needs a change of the protocol.

**Test.** `TestALongOrPagedListingLacksNoNameThatItsClientHasCreated` in `client`, which is expected to fail.
