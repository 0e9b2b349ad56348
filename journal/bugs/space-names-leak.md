# Any token could learn whether a space exists

**Fixed.** Security. Found by a review of the documented limits.

**Cause.** The call for the spaces, and Redis's `SELECT`, looked a space up before they checked the token. So "no such space" and "denied" told the two apart.

**Fix.** A token without the monitor right is denied any space that it doesn't name, whether or not that exists. It can still tell that some other space does, since a call for all of them [must not leave one out](old-backup-skips-spaces.md).

**Cost.** With such a token, a mistyped space or number is *denied*.

**Test.** `rightsInSpaces`, in `test/security`.
