# A listing gave a name that another listing or a place had shown to be gone

**Fixed.** Wrong answer. Found by a tester of the clients, and a tester of the fixes.

**How it showed.** With no fault, in two ways. In both, another client deleted the name, and this client's `GetPlace` or listing then came back without it.

1. An older listing, which had given the name long before, ended. A newer one, with the name in its page, then gave it: 3 times of 3 in TypeScript, and in Go too.
2. Go's `ListPage` had the name in a page that was waiting for other reads, and returned it: 12 times of 12.

**Cause.** Such an absence is recorded as a *sweep*: nothing exists under the prefix but the names shown. A view kept one sweep for each prefix, so the older listing's replaced the place's.
And [a page's draft](listing-gives-name-after-own-delete.md) heard of calls, but not of sweeps.

**Fix.** A sweep from a reader that began before the view excepts only the names that the earlier sweep excepted too. Sweeps reach drafts.

**Cost.** Such a name may be read once more.

**Tests.** `TestAnOlderListingsEndBringsNoNameBack` on real servers, and `TestAPageLeavesOutANameThatAnotherListingLacksWhileItWaits`. In TypeScript, "an older listing's end brings no name back".
