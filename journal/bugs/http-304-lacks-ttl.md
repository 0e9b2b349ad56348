# An HTTP 304 had no `Theseus-TTL`

**Fixed.** Wrong answer. Found by the tester of clients.

**How it showed.** A `GET` with `If-None-Match` was answered without the time left. A cache, such as a browser's, then hands on the one that it stored with the value.

**Cause.** The server passed the tag to the core, whose answer for an unchanged object has neither its value nor its expiry.

**Fix.** The server reads the object, and compares the tags itself.

**Cost.** The value is read, and may pass between two servers. It is still not sent to the caller.

**Test.** `TestUpdates/HTTP`.
