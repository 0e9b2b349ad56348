# Restarting without moving data

**The problem.** SIGTERM drains, so an upgrade would move every byte out and back. A plain kill moves
none if the server is quick, but it loses the writes under way, and the dead are replaced within seconds
of gossip noticing.

Six secured servers in three regions, 220 operations a second, each down for a second, in turn
(`TestAnOperatorsDay`, one run each):

| how a server stops | failed operations | shards moved, of 64 |
| --- | --- | --- |
| at once | 24 unknown, of 3,386 | 0: it was back before gossip noticed |
| sees its clients out and says goodbye | 0 of 9,244 | 63 |
| first announces that it will be back | 0 of 5,860 | 0 |

**Chosen:** the last. `Restarting` is a gossip state. Peers rank such a server last and stake no write on
it, and keep its shards for three minutes after it vanishes. It votes until it exits, so like all gossip
this can't cause a wrong answer. It waits 1.5 s for the news to spread, shuts its frontends, and stays until
relayed writes have ended. A step took 4.4 s there, and 13 s for 1,024 shards a server, nearly all of it
comparing copies, 16 at a time.

- **It exits rather than execs itself.** Supervisors restart things anyway, and a container's program
  can't change in place. The status is 75, because 0 already means "wipe me".
- **SIGUSR1, not SIGHUP,** which a closing terminal sends.
- **It waits its turn** while a majority needs it, but only for 20 s, or a whole cluster could never be
  stopped. Two that are signalled at the same instant can both go. `theseus restart` doesn't rely on this:
  it asks every server whether every shard has all its copies.
- **A pod can't tell an upgrade from an eviction.** Always restarting would lose copies on reclaim, and
  asking the API needs credentials in every pod. So the upgrade marks the pods, with a mark that runs out.

**Wrong guesses.**

- "Caught up" first meant that no repair was queued. The slow rotation over all copies starts one every
  100 ms and each takes 120 ms, so the first rolling restart waited for ever. Copies are now marked
  when there is a reason to think that they lag.
- `drain` first waited until the others agreed that the disk could be wiped. With a region dark they
  never do. Found by following the guide; it now ends, and says that only the exit status can tell.

**Left.** A server that joins during someone's restart never heard the announcement, and starts replacing
it. That wastes a copy at worst. One that promised to return and doesn't leaves its shards short for three
minutes instead of seconds.

## How long to wait for a peer that has seen the disk

This rule now holds only for a disk that its witness has proven. Any other [waits for every member](old-disks.md).

**The problem.** A restarted server can't know whether its disk was rolled back, and the only peer that can tell may be the one that is silent.
Waiting 2 s for it gave [stale reads](bugs/earlier.md#a-rolled-back-disk-served-a-stale-read-while-a-peer-that-knew-better-was-up).

| option | |
| --- | --- |
| Wait for a majority of the *other* members, as diskless recovery does | The only rule that needs no timeout. But with three copies, one dead server and one ordinary restart would stop the shard for good, and a cluster could not come back from a power cut that cost one disk. Not built |
| A longer timer | Still says nothing about whether the peer was dialled, and slows every restart beside a dead server. Not built |
| **Wait for evidence** | Chosen. While gossip lists the member, wait up to 30 s. If it doesn't, dial the member's last known address and wait for the result |

**The cost.** A restart beside a peer that died a moment ago waits for gossip to give that peer up. Beside one that has long been silent, it waits 1 s plus the dial's 5 s timeout.
A peer whose port refuses costs the same 2 s as before.

**Wrong guesses.** The first version called the server ready after 2 s and kept only some shards muted, and it never searched for a peer that had
admitted it and then died before sending its views. The simulator found such a shard stalled for 30 s within 700 seeds.
