# A stranger's certificate chain cost 250 ms of CPU, and a few a second stopped the cluster

**Fixed.** Security. Found by a tester of security.

**How it showed.** A caller with no token asked for the servers' protocol, and showed a leaf with 90 P-521 authorities of its own. At 20 handshakes a second, most honest calls failed.

**Cause.** crypto/tls tries a caller's intermediates, with up to 100 checks of signatures by keys of the caller's choice. The limiter counts handshakes, and not their cost.

**Fix.** `Keys.verifyCaller` checks the leaf alone against the cluster's authorities, which never sign intermediates. It runs before the caller's own key is used.

**Cost.** None. Such a chain is still parsed, within the 40 KB that any caller may send.

**Test.** `TestAStrangersAuthoritiesAreNeverTried`, in internal/auth.
