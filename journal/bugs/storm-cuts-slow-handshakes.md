# In a storm of connections, a slow caller has one second to show its token

**Fixed.** Failed calls. Found by an outside tester.

**How it showed.** 2,000 callers of one program connected at once, and each showed a good token after 2 s. Over 1,100 were closed, though the manual gave them 20 s.

**Cause.** While any caller waits for one of the 512 slots, the oldest handshake is evicted after a second. Here each was evicted for another that was just as slow.

**Fix.** If only addresses with many connections are waiting, a handshake has three times as long as the slowest of theirs that has lately succeeded, from 1 to 10 s. It has 10 s if none has.
Servers and quiet addresses still evict after a second. The manual now says so. All 2,000 got in, in 3 runs of 3.

| other option | what happened |
| --- | --- |
| A fixed 4 s | 311 were still closed, as the busy program took longer than its own delay |
| A fixed 8 or 19 s | All got in, and 2,000 headsets among 2,000 attackers took 4.1 to 6.7 s, against 3.4 to 7.2. But attackers would hold each slot that long against a crowd of quick callers. The full flood, which would show that, did not end on three cores with either program |
| Wait for the token without a slot | Not built. A slot is what bounds memory: 512 silent WebSockets take 120 MB of the 200 that the flood test allows |

With the fix, 6,000 headsets among 6,000 attackers at their own address got in within 7.9 and 8.5 s, against 9.4 and 8.2 before, on three busy cores.

**Cost.** When a flood has just taken every slot, the first honest caller from a busy address may wait up to 10 s for one. One run with 2,000 headsets took 15.8 s, perhaps for that reason. Someone with a token can keep the grace that long.

**What is left.** A slow crowd is still cut after a second if another busy address is getting in quickly, until the first of the slow ones has made it.

**Test.** `TestACrowdsSlowHandshakesAreNotEvictedForItsOwnNextCaller`.
