# On a full cluster `revoke` always failed, and other servers went on serving the tokens

**Fixed.** Security, and failed calls. Found by a tester.

**How it showed.** With the memory for names full, `revoke` of 100 subjects exited 4 three times. Two of three servers still served a revoked token. The runbook's first step for a full disk is to revoke.

**Cause.** The list is an object, which a full shard refused like any other. Servers were told directly only of a change of up to 64 subjects.

**Fix.** The list may use the room that is kept for deletes. It is refused only by a disk that takes no put at all. A change of any length is told directly, in packets of 64 subjects, so the ban then holds though the command fails.

**Cost.** The list takes up to 320 KB of that room. To tell of 20,000 subjects takes 313 packets for each server, and a third of a second.

**Tests.** `TestNamesAreBoundedAndShown` and `TestALongListThatCannotBeStoredIsToldInParts`.
