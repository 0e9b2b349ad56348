# One token held all of a server's connections over HTTP, even after it expired

**Fixed.** Security. Found by the outside review.

**How it showed.** A token left 2,000 request bodies unfinished. The administrator couldn't connect, even 11 s after the token had expired.

**Cause.** A connection beyond its subject's limit was admitted uncounted, for one request, and net/http waits for that request's body. A put that was too large also lost its read deadline. And the gate's review didn't know of HTTP connections.

**Fix.** Every admitted connection takes an `auth.Seat`. A subject has as many as `requests`, and 64 spare ones that serve one request each. Further connections are refused. The deadline stays until the body has ended. The review closes an idle connection whose last token has lapsed.

**Cost.** A subject's 1,089th connection gets 503, where it used to be served once. A request that is under way when its token lapses is still answered, so an unfinished body holds its connection for the rest of its 20 s.

**Test.** `TestOneTokenCannotTakeEveryConnection` and `TestAnIdleHTTPConnectionEndsWithItsToken`, in test/security.
