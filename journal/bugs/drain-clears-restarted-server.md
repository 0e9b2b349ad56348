# `drain` said "can be wiped" of a server that had started again

**Fixed.** Lost data. Found by the outside review.

**How it showed.** A server was started again as soon as it had exited, and took shards. `drain` said that its disk could be wiped. If it came back in mid-drain, `drain` waited for ever.

**Cause.** `drain` ended when the server was about to exit, or when gossip didn't list it, and gossip is slow to list a server that is back.

**Fix.** It waits until the server has been down for 2 s, and asks at its address meanwhile. If the server runs and isn't draining, it exits 6 and says so. [No verdict](../last-copies.md) can cover a later start.

**Cost.** `drain` returns about 3 s later.

**Test.** `TestADrainedServerThatStartsAgainIsNotClearedForWiping`, in `internal/ops/operate`.
