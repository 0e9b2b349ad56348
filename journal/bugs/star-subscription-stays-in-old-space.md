# After `SELECT`, a confirmed `*` subscription still followed the earlier space

**Fixed.** Broken promise. Found by an outside tester.

**How it showed.** A RESP3 client subscribed to `__keyspace@*__:{room}/*`, selected another space, and subscribed again. Both were confirmed, but it heard only of the first space.

**Cause.** Subscriptions go by their text, so the second was taken for a repeat.

**Fix.** The second is refused, and says to unsubscribe first. To move the first would silence a subscription that was confirmed.

**Cost.** A client that wants both spaces must give their numbers.

**Test.** `TestRedisPatternsKeepToTheSelectedSpace`.
