# After one freeze, first writes on new connections were sometimes refused

**Fixed.** Failed calls. Found by a developer.

**How it showed.** A server was stopped for 1.5 s. Five seconds later, 30 new Redis connections each sent a `SET` of 100 KB, and 3 got *unavailable*.

**Cause.** A connection that had never been read counted as having waited out the process's latest freeze, however old that was. So input of several segments was stale.

**Fix.** A freeze doesn't count at the first read of a connection whose handshake ended over 100 ms after the thaw. The kernel dates that, until the server has sent something.

**Rejected.** To go by when the server accepted the connection would lose writes, since it may have waited out the freeze in the listener's queue.

**Cost.** None is known. A handshake that a full queue put off until after the thaw counts as new, as does any that the network held up.

**Test.** `TestAFreezeCountsOnlyForConnectionsThatWereMadeBeforeItEnded`.
