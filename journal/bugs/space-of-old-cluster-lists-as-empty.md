# On c008a149 servers, a space that doesn't exist lists as empty

**Open.** Broken promise. Found by an outside tester.

**How it showed.** `theseus list --space paris` succeeded with no names, as did TypeScript's `list` and `getPlace`. Puts and gets were refused, so nothing was lost.

**Cause.** A space travels only as a prefix of the name. The old servers refuse that prefix in calls on objects, but not in listings or places.

**Known fix.** Let a hello say whether its server knows spaces, and have clients fail calls in a named space if it doesn't. This has not been tried.

**Test.** `TestAListingInASpaceFailsAtAServerThatKnowsNone`, which is expected to fail. It runs the Go client against a fake that answers the hello as an old server does.
