# A listing outlasted its time limit while it waited for another call

**Fixed.** Failed calls. Found by a tester of the clients.

**How it showed.** A page of a healthy place waited for a `GetMany` that also read an object with no quorum. It took as long as that call, far beyond its own limit.

**Cause.** TypeScript's limit, and Go's default deadline, covered only the request, and not the wait for pins.

**Fix.** They cover both, and the page is then *unavailable*. It costs nothing.

**Tests.** `TestAListingThatWaitsForAnotherCallKeepsItsDeadline` in `test/conformance`, and "a listing that waits for another call keeps its time limit" in TypeScript.
