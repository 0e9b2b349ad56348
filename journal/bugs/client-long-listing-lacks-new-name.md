# A long or paged listing could lack a name that its client had just created

**Fixed.** Wrong answer. Found by a tester of the fixes.

**How it showed.** A client listed over 10,000 names, or took several pages with Go's `ListPage`. Meanwhile it created a name that the cursor had passed. The listing ended without it, though the put had returned.
So did any listing, if the name was created while the application was taking the last page.

**Cause.** To add such a name at the end, and give none twice, the client must know whether an earlier page had it. It remembered 10,000 names of a listing, and nothing between calls of `ListPage`.

**Fix.** In Go and TypeScript, a listing keeps a digest of every name that it has given. Nothing less will do: a put doesn't say whether it created its object, and no server knows what an earlier page had.
The names that other calls show are still bounded by the view. `List` gives them early if they fill half of it. If it overflows, the listing goes through its pages again, and gives only what is new.

Go keeps a listing between calls of `ListPage`, under a random name at the front of the cursor. The rest of the cursor is the server's, so any client of this build can go on from it.

**What it costs.** About 30 bytes for each name, until the listing ends. A client that shows over 20,000 new names at once makes its listing repeat, and after three passes it is *unavailable*.
A listing that is left between two calls of `ListPage` is kept for ten minutes, or until 32 newer ones wait. A client of an older build refuses the new cursors.

**The limits.** A name that is created while the added names are being taken doesn't come, or a loop that created a name for each would never end.
A cursor that is used twice, by another client, or after its listing has been dropped, gives the server's pages alone. They lack no name that existed throughout.

**Tests.** "a long listing has a name that its client created" in `TestRules`. In `client`, `TestALongOrPagedListingLacksNoNameThatItsClientHasCreated` and those of `pages_test.go`.
In TypeScript, "a listing takes in more new names than its view holds".
