# A write that began while two copies caught up stayed unknown

**Fixed.** Failed calls. Found by CI, in `TestASpaceOutlivesEveryCopyOfTheCatalogue`.

**How it showed.** A put to a space that had just been made took 10 s and ended as unknown, with all three of its servers up. With 30 copies of the test on six cores, 17 runs of 84 failed.
The clients' standby connections and short tag ranges were new, and we suspected those first. Neither had a part.

**Cause.** Two of the three servers had rebooted, and their disks were not yet proven, so their copies of the new space began with a catch-up of half a second. Any reboot of a majority has such a window.

1. The third copy coordinates the put. Its offer is declined, and its queries are ignored. It has stored nothing, and waits.
2. After 300 ms the relay takes the answer for lost, and retries. The client's tag range ends, so the write is handed back as in doubt.
3. The two copies finish. Each says that it may have forgotten any write from before now, since its old disk could have voted for one.
4. So every inquiry lacks two reports of three, and none ever decides.

**Fix.** An attempt whose offer was declined ends as not applied if it has no quorum by the middle of its tag range (`endUnlessQuorum` in `register/offer.go`). The relay then has no doubt, and makes another first attempt with a longer range.
Crowded in the same way, 134 runs of 134 passed.

| other option | why not |
| --- | --- |
| `CreateSpace` waits until its copies vote | It leaves every other reboot as it was |
| A copy forgets only what was born before its process started | That rests on clocks. What the members have seen needs none, but includes the new write's vote |
| Decline queries too | An older coordinator would take that for the verdict on its offer, which has the same round |
| The relay never gives up on a healthy coordinator | A lost answer would then cost a call its deadline |

**What is left.** If the coordinator also stalls for as long as its relay waits, the write can still end as unknown. That is allowed: a majority has lost its votes.

**Test.** `TestAWriteOutwaitsTheCatchUpOfAMajority` in the simulator, with catch-ups of 0.1 to 4 s. It catches the planted "a declined write waits until it is retried".
