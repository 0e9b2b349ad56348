# After a headset changed networks, many of its watches were silent for 15 minutes

**Fixed.** Crash or hang. Found by the outside review.

**How it showed.** A client with 700 watches, of the 1,024 that its token allows, lost its connection without a packet and came back. Only 324 of the watches went on.

**Cause.** The old session lasted until the kernel stopped retransmitting, and kept its share of the subject's limit.

**Fix.** On Linux, a server gives up a connection on any port once its bytes or keep-alive probes have gone unacknowledged for 20 s. That is the time that a client already had to read what it was sent.
A hello could have ended an earlier session with the same key. But a routing client has two with one server, and an application that restarts has a new key.

**What it costs.** The watches beyond the limit still wait for about half a minute. A connection no longer outlasts a cut of over 20 s, and is made again.

**Test.** `TestWatchesSurviveAChangeOfNetwork`.
