# A failed backup said that a path "can be removed", though it held another, finished backup

**Fixed.** Found by a tester of backups, with a mock of storage that refuses `If-None-Match`.

**Cause.** That advice was the default, and only one kind of error gave the careful one. The loser of a race on such storage fails with another kind, and so does a backup that fails before its first part.

**Fix.** It is given only by a backup that has written a file there, and has met nobody else's.

**Test.** `TestTheLoserOfARaceDoesNotAdviseRemovingTheWinner`, on both kinds of storage.
