# On a slow uplink, a large put never succeeded, whatever its deadline

**Fixed.** Crash or hang. Found by the outside review.

**How it showed.** A put whose upload took over about two seconds never succeeded, in any of the three clients.

**Cause.** The watchdog's ping queued behind the value, and an upload didn't count as progress. The tag range also assumed 2 MB/s, and a server refused what came 2 s after it.

**Fix.** Bytes that are moving are not a dead server. A client can't see its own bytes arrive, so the server tells it, every 50 ms while a request is half received. The client counts that request and the later ones as begun only then.
The server doesn't hold the upload's time against the attempt. If the attempt fails all the same, as it does on a busy object or with a time to live, the next one's tag range allows for the upload.

**What it costs.** Two new fields of the protocol, which older builds ignore. A death during such a second attempt is retried later, by the time of an upload.
A request must still arrive within 20 s. With TLS the server sees only whole records of 16 KB, so under about 50 KB/s a client may move a few times before its waits are long enough.

**Tests.** `TestALargePutGetsThroughASlowUplink`, and "a slow upload lengthens the next tag range" in `TestRules`.
