# Overdue objects kept their room on a full server for ten seconds

**Fixed.** Failed calls. Found by the outside review.

**How it showed.** A busy server put off the sweep of objects that nobody read or watched, even when a member was full. Their room came back up to ten seconds late, and puts could be refused meanwhile.

**Cause.** Such sweeps are background work, on the ground that no client can tell. A full server's refusals do tell.

**Fix.** A shard's sweeps are urgent while any member is nearly full, of disk or of names.

**Cost.** There, a mass expiry competes with clients, as one of watched objects does. The room itself comes back as after any delete, when the log is cleaned or the tombstone is collected.

**Test.** `TestSweepsDoNotYieldOnceAClientCouldTell`.
