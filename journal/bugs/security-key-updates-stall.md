# TLS key updates froze a server

**Fixed.** Security. Found by the outside review.

**How it showed.** A token with no rights sent 3 MB of key updates on each of 32 connections, and 106 of a bystander's 237 puts failed.

**Cause.** The loop bounds a turn by bytes and frames. A key update has 27 bytes, is no frame, and costs microseconds.

**Fix.** A connection may send 128 records with no data, its handshake included, and one more for each MiB of data. Then it is closed. The count is beneath TLS (`tlsconn/records.go`), so it holds on every port, and before authentication.

**Cost.** A client that keeps an idle connection alive by key updates must reconnect after about 120. None of ours does.

**Test.** `TestKeyUpdatesStallNoServer` and `TestEveryPortBoundsKeyUpdatesBeforeAuthentication`, in test/security.
