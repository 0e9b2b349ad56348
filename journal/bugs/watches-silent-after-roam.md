# After a headset changed networks, some watches were silent for half a minute

**Fixed.** Failed calls. Found by a review of the journal.

**Cause.** This is what [an earlier fix](client-watches-after-roam.md) left. The lost connection's watches counted against the subject's limit until it timed out.

**Fix.** A client that follows places watches on one connection at a time. So its first watch on a new one ends those of an earlier one with the same subject and key. The connection stays, as it may still owe answers.

**What is left.** A routing or pinned client may watch on two connections, and an application that restarts has a new key. Those still wait, if they need over half of their limit.

**Tests.** `TestAClientsNextConnectionEndsItsEarlierWatches`, and `TestWatchesSurviveAChangeOfNetwork` on real servers.
