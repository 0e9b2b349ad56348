# A log that was named as its player's prefix had no quota

**Fixed** before any release had quotas. Found by a tester of the clients.

**How it showed.** A token for `{room}/players/ada/` appended 61 MiB to the log of that very name, against a quota of 2 MiB.

**Cause.** A name that a prefix gives in full is in no part, so that players who share one object can't shut each other out. An object has 1 MiB at most. The exemption also covered logs, which have no such bound.

**Fix.** It is for objects alone.

**Cost.** Players who may all write one log share its quota. Give them `--append` instead.

**Test.** `TestWritesInAPartCarryTheQuotaAndKeepToItsRate`.
