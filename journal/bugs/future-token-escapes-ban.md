# `revoke` succeeded, and a token from a fast clock never stopped working

**Fixed.** Security. Found by a tester of known issues.

**How it showed.** The login service's clock was 10 s fast, and a subject was revoked within 10 s of its login. Its token went on writing.

**Cause.** A ban covered tokens dated up to half a second after it, and a server took any date before a ban.

**Fix.** A server that saw the token before the ban [makes the ban reach its date](../revoking.md). Two gaps in that were found and closed: [a second `revoke`](second-revoke-misses-ahead-token.md), and [a crowd of early tokens](crowd-hides-ahead-token.md). Those entries name the tests.
