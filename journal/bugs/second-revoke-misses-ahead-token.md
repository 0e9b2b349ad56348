# With a fast clock at the login service, a second `revoke` ended nothing

**Fixed.** Security. Found by a tester of the clients.

**How it showed.** The login service was 20 s fast. A player was revoked, logged in again, and was revoked again. The command exited 0, and all three servers went on taking her puts.

**Cause.** The first revocation had been [extended to her first token's date](../revoking.md). The second one's time was earlier than that, so the merge left the list as it was, and no server saw a revocation to extend.
A server also dropped a token's date if the subject's last revocation had arrived and was yet to be extended.

**Fix.** A revocation whose subject's entry already reaches as far also records its own time, under a second key. Servers watch both, and keep a date for each state of the two.

| not chosen | |
| --- | --- |
| always add a second to the entry | With right clocks, rival revocations of one subject would push it into the future, and "revoke, and then sign" would fail |
| keep every extension under a key of its own | With a fast clock the list would hold half as many subjects, and servers of `50514f07` would ignore the extensions |

**Cost.** Such a subject takes two of the list's 20,000 entries. The format is the same.

**Test.** `TestEveryRevocationEndsTheTokensThatCameAheadOfTheirDates`.
