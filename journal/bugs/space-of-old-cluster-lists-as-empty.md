# On c008a149 servers, a space that doesn't exist lists as empty

**Fixed.** Broken promise. Found by an outside tester.

**How it showed.** `theseus list --space paris` succeeded with no names, as did TypeScript's `list` and `getPlace`. Puts and gets were refused, so nothing was lost.

**Cause.** A space travels only as a prefix of the name. The old servers refuse that prefix in calls on objects, but not in listings or places.

**Fix.** All three clients fail such a call as *no such space* if the hello gave no `max_chain`. Chains and spaces came in one release. A new field would not do, since servers of a7246072 have spaces and would lack it.

**Tests.** `TestAListingInASpaceFailsAtAServerThatKnowsNone`, and "a server from before spaces has none" in `TestRules`, with a mutant for each client.
