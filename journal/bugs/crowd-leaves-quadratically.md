# A place's watchers took quadratic time to leave, on the event loop

**Fixed.** Failed calls. Found by the outside review.

**How it showed.** By reading, and then in the test, where 200,000 watchers of one place did not leave within 20 s.

**Cause.** Each that left looked for itself among all the others. Each that joined had all the others billed again, under a lock that the event loop needs.

**Fix.** Watchers are in linked lists, and know their place there. Only newcomers are billed, unless the place's size has changed.

**Cost.** A list element for each watcher.

**Test.** `TestACrowdComesAndGoesInLinearTime`, in `internal/frontend/watch`.
