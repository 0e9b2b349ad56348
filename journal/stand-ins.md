# Stand-ins: the vote first, and the copy afterwards

**The problem.** A shard could lose another server only after gossip had given the dead one up (3 to 6 s) and a newcomer had copied
everything: 9 to 19 s in all. With nine servers, two deaths three seconds apart lost some shards' majorities for good.

**The idea.** A configuration may be installed once a majority of it is filled, and after one death the survivors are that majority. So the
newcomer needs no data, and a wrong verdict costs so little that the failure detector can be hasty.
[The architecture page](../docs/architecture.md#when-a-server-dies) has the mechanism, and [the results](../results/stand-ins.md) have every run.

## Choices

Only the two marked *measured* were built both ways. The others were settled by argument.

| question | chosen | what lost, and why |
| --- | --- | --- |
| Who notices? | The replica set, by heartbeats | Faster gossip: SWIM's time grows with the fleet, and one storm of it has already stopped 600 servers ([fleet](fleet.md)). The mesh's own pings: a server whose engine is stuck still answers them, and the simulator doesn't run them |
| How do others know that a copy is incomplete? | A mark in the configuration, cleared by one more reconfiguration. The stand-in's disk has the last word | Gossiping each server's incomplete shards: a second directory, with its own versions and repairs. The mark travels with every view for nothing. It costs about 0.6 s at the end of a backfill |
| Who proposes? | The stand-in, when a survivor invites it | A survivor proposing directly saves one hop of 20 to 60 ms, but could name a server that has not consented, or has no horizon |
| Who fills the seat? | The stand-in. The dead server's replacement gets its share later, within the region | Waiting for the replacement saves that second copy, which makes a third more bytes in all at nine servers, though fewer between regions. The replacement may be minutes late, and it is one receiver instead of several |
| When does a second swap start? *Measured* | At once. It waits in the joint view for the first stand-in's fill | Waiting for the backfill and for its mark to be cleared (`ebe357a`): the second death's votes were back after 3.4 to 5.7 s, against 2.0 to 2.3 s. The shorter timeout accounts for about 0.3 s of that |
| How long a silence? *Measured* | 0.8 s, and news of a swap is gossiped to eight peers | 0.9 s and three peers (`abf0727`): 1.75 s at nine servers and 2.0 s at sixty, against 1.45 and 1.5 s. Up to 0.2 s of that gain is finer measurement. Neither gave a false alarm |
| Is a region dark? | It is unless some other server there has just answered. Afterwards it is left alone for four times as long as it was dark, a minute at most | Counting the servers that gossip calls absent: gossip knows nothing after 0.8 s. A fixed hold: one late probe would then block stand-ins for all of it |
| Does a stand-in coordinate? | Yes, if no complete copy is in its region. It never scans | Never: a relay to another region costs a round trip, and the coordinator there would then have to write the value back to the stand-in |
| Which drains give up their seats? | Only one that a signal began, when a third of its notice is left | Every drain: `theseus drain` has no deadline, and would swap a complete copy for an empty one for nothing |

Idle servers pay for the heartbeats: 0.020 of a core each instead of 0.012, with fifteen servers on a noisy machine.

## Two traps that the plan didn't have

- **The inviter's horizon is not enough.** The inviter may still have a tombstone, and so not yet the fence. An ordinary newcomer copies one or the other. A stand-in
  would have neither, and an old message could bring the deleted value back. It therefore fences off everything from before the view that it joined (`spec/horizon.pml`, `NO_OWN_FENCE`).
- **A kept copy may be older than a tombstone GC.** No GC runs while a stand-in is marked, but an older release passes views on without marks. So a returning server also compares its source's fence with
  the last configuration that it was in.

## Wrong guesses

- That comparison first used the kept copy's own fence. A member that had merely missed one message then threw its copy away. The simulator found it in 23,000 seeds.
- One try at reclaiming a seat in each view seemed enough. It could leave a shard short of a copy for ever ([bugs](bugs/earlier.md)).
- The mark could be proposed away, and a listing could call itself complete, before the bit was synced. Neither could lose data, and the oracle caught both.
- The survivors' fill first asked the dead member, if nothing else had made it a suspect, and lost a second. A silent member is now a suspect for every purpose.

## Overload

The first version assumed that a slow server shows it in its round trips. In an overloaded run at full size, one swap took 44.6 s, three drains missed their notice, and four shards
lost their majority. The simulator then reproduced two causes, and reading found three more. A [later run at full size](runs/full-size-64e18f3.md), on less crowded machines, failed nothing, but one swap in five still took 6 s. [Later changes](balance.md#swaps) address that,
and with five copies they let the replacement fill the seat after all.

| cause | now |
| --- | --- |
| A proposer opened a new ballot every second, and ignored answers to the old one. With slow syncs it never finished, and further invitations added rivals | It repeats the same ballot until it is outbid, and then backs off. A member that has seen a new ballot invites nobody else for 6 s |
| An observer that stalled started every peer's clock again, so one that stalled often convicted nobody | Only the stall itself is left out of the count, and the longer a peer is silent, the older the evidence against it may be |
| A fill gave up on the only live source after a second, threw its answers away, and asked the dead member | It waits 5 s for the only source, and asks a member that is down only in every third round |
| Probes' answers that were merely late made the region look dark | The region is judged only after three of its timeouts |
| A drain kept 3 s for its swaps | It keeps a third of its notice |

## What it doesn't help

Deaths within about 1.5 s of each other still take a majority of three ([sizing](../docs/sizing.md)). Until its backfill ends a shard has one complete copy fewer, so with three copies it survives
the second death but not a third. Without an established server outside the replica set, as in a cluster of three, nothing changes.
