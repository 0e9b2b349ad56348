# While one home was dark, a Go client failed its calls in the healthy spaces

**Fixed.** Failed calls. Found by a tester of the clients. New since `50514f07`, with the client's window.

**How it showed.** A home died, and a shared client went on with 150 puts a second there. About 390 of its 2,102 calls in the default space failed unsent, as "the server is overloaded". That server used 12% of a core.

**Cause.** Calls that nobody answers fill their limiter, and the rest queue. Each timeout freed a place for the queue's head, and the server counted that one's whole wait as a wait for its processors.
With the same queue's refusals, that made it "short of CPU", so it marked every refusal as `overloaded`, and the client narrowed its window for all spaces. The false verdict also turned hedges off.

**Fix.** A wait counts only from the last moment at which the queue was held by its limit while the processors had room. The queue for stopped shards doesn't count at all, and nor do its refusals.

| not chosen | |
| --- | --- |
| only leave out the queue for stopped shards | A cluster with one space has none, and a slow peer fills the ordinary queue in the same way |
| never count a wait for the limit | A saturated server can reach its limit too, and its clients should then be paced as before |
| a window for each space | It would hide the false signal, which hedges and relays also go by |

**Cost.** While a queue is at its limit, the server reads its own load each time that it looks at the queue. A call that doesn't queue costs the same.

**What is left.** The window and the throttle are still for the whole connection. So at a server that really is overloaded, calls for a dark home take more than their share of them.

**Test.** `TestCallsThatWaitForPeersAreNoShortageOfCPU`.
