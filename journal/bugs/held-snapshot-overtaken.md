# In Go, a snapshot that waited for a `GetMany` could go backward

**Fixed.** A wrong answer, found by reading the code. The conformance rule "a transaction waits for a GetMany" fails without the fix.

A client made a slow `GetMany` of A, then a `Snapshot` of A and B, and then a `Get` of B. The snapshot was answered, passed its turns on, and waited for the `GetMany`.
Nothing held the `Get` back, since the `GetMany` doesn't read B. So it could return a newer B first, and the snapshot then showed the older one.

A transaction now waits for such a `GetMany` before it is sent, while it has the turn of all its names.
