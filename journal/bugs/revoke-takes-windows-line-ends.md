# `revoke` exited 0 and banned nobody, if its list had Windows line ends

**Fixed.** Security. Found by a tester.

**How it showed.** `xargs theseus revoke <banned.txt` succeeded, and all three tokens still wrote. Each subject had ended in a carriage return.

**Cause.** The server refused only an empty subject.

**Fix.** The server refuses the whole call if a subject has a control character, a byte order mark, or space at either end.
That alone would let a player who is called `"eve "` escape every ban. So such a token is ended by a revocation of the tidied subject, and a token whose subject is blank is refused.

**Not chosen.** To refuse all such tokens would lock out players whose names a login service doesn't trim. To tidy silently would hide a mistake in the list.

**Cost.** To revoke `"eve "` is to revoke `eve` too, who must log in again. A new token takes one more digest.

**Test.** `TestAnUntidySubjectIsRefusedAndCanStillBeRevoked`.
