# One listing with a reserved prefix crashed a server

**Fixed.** Crash. Found by an outside tester.

**How it showed.** A read-only token listed the reserved bytes followed by `{room}/`, in a space with transactions. Each server that it asked died of a nil pointer.

**Cause.** A native listing's prefix was checked only for its length. The core took it for one of its own names, which is in no place.

**Fix.** Every name and prefix passes through `api.ValidatePrefix`, a range's too. The server itself calls that, below the frontends. A coordinator also refuses a reserved name as a place.

**Cost.** None.

**Test.** `TestAListingOfAReservedPrefixIsRefused` and `TestRandomRequestsHarmNoServer`.
