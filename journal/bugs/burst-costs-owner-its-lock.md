# A client's own burst of reads cost it the objects that it owned

**Fixed.** Failed calls. Found by a tester of the clients.

**How it showed.** An owner with a lock of 5 s read 20,000 other objects at once. They all succeeded in 9 s, and the ownership had ended.

**Cause.** The renewal waited for room behind the whole burst. It failed unsent, and its next try joined the end of the line. The retries of writes in doubt waited there too.

**Fix.** In all three clients those two go ahead of the line. A renewal is any change of expiry that requires a version, so an application's own locks gain too. They still keep to the connection's limits and the token's rate: to skip the line altogether would have a thousand renewals refused.
The Go client's room is now a queue of its own, like TypeScript's, since a semaphore has no front, and reserved the rate ahead.

**Cost.** A Go call that the token's rate leaves no time for now fails once it has waited, as in the other clients, and not at once.

**Test.** "a renewal goes ahead of a burst" and "a write in doubt goes ahead of a burst" in `TestRules`.
