# Pages of a listing that its client had dropped could lack a name that it had created

**Fixed.** Wrong answer. Found by a review of the conditions.

**Cause.** Go kept a listing between calls of `ListPage` [for ten minutes, or until 32 newer ones waited](client-long-listing-lacks-new-name.md). Its cursor then gave the server's pages alone, without a word.

**Fix.** There is no limit of time. Beyond the latest 32, a listing sleeps: it keeps its digests, but hears of no calls. If it goes on, it makes one more pass, and gives what is new. Beyond 1,024 it is dropped, and its cursor is refused.

**Weighed.** To refuse the cursor at the old limits would have failed a slow backup, and any client with 33 listings.

**Cost.** A client that leaves listings unfinished keeps the digests of up to 1,024, at about 30 bytes a name. A program with more under way must dial `Unordered`, or start a refused listing again.

**What no client can do.** A name that is created while the application takes the last added names doesn't come. A loop that creates a name for each that it is given would otherwise never end.

**Test.** `TestPagesBesideManyOtherListingsLackNoNewNameOrFail`.
