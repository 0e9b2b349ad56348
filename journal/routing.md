# Routing, places, and headsets that follow advice

**The problem.** With twenty servers in a region, nineteen requests in twenty came to a server that didn't hold their object, and were relayed.
At full size the median was 16 to 20 ms above the floor. A throwaway client that went straight to the region's member cut that to 5 to 8 ms, and cut p99 from
105-110 / 109-143 / 180-257 ms to 59-68 / 58-78 / 101-109 on the same calm fleet. So the hop was worth avoiding before anything was tuned.

## Who should know where a shard is

| option | verdict |
| --- | --- |
| every client connects to every server of its region | Right for application servers: 600 connections. For headsets it is 800,000. With 270,000 the trial's load machines stalled, and p99 reached 2.3 s |
| redirects, as Redis Cluster's `MOVED` | Not built. A stale map then costs a round trip to the client, which is 20 to 50 ms for a headset. A relay costs a hop inside the region, and it already exists |
| clients poll the map, or fetch it when they are relayed | Not built. One handover makes every client fetch 2,048 entries at the same moment |
| **the server pushes changes on one connection** | Chosen for application servers. A delta names only the shards with a new holder, and comes at most four times a second |
| a headset holds the map, and picks its own server | Not built. Every client library would need the hash, the map, a guess at its place, a back-off and a rule for crowds, and only a server can see a crowd |
| **the server ranks the holder first in the advice that it already sends** | Chosen for headsets. A client adds a flag to its hello, echoes a cookie, and skips one random wait |

## Places

A place is a hash tag, by Redis Cluster's rule, which users already know. It changes where names live, so it is part of the cluster config and never changes.
An older release must not serve such a cluster, since it would look for a name in the wrong shard and answer "not found". Three things stop it.
The handshake refuses it. The config is encoded so that it can't decode it. And its disk format is refused: our first version lacked that,
and the older release took the config for damage and set a healthy disk aside.

## Following a place

- **Three requests in a row** decide a client's place. With nine requests in ten staying in their place, that takes 3.7 requests on average, and strays almost never move a client.
- **The cookie** exists because the next server knows nothing of the client. Without it, that server would rank by the client's key, and send an idle client straight back.
  It also carries a back-off, so a client that alternates between two places ends up moving once in 30 s.
- **No random wait after a walk.** The usual wait of up to 3 s spreads clients that hear the same news. Walks are independent, and the wait would relay 2.5% of a 60 s stay.
  After a handover the wait stays, since all of a place's clients then move together.
- **A crowd.** The holder coordinates a place's operations wherever the clients are, so relays can spare it only connections, TLS and the fan-out of watches. It keeps 256 of one place's clients.
  A limit alone would make the rest bounce between the holder and their relays. So a client that is turned away says so in its cookie, and its relay then sends nobody for 30 s.
  Relays also pace the clients that they send. We considered gossiping each place's size, and dropped it because these local rules need no message.
- **A move** connects first and switches afterwards, so no request waits for it. Two costs remain. Watches start again with a read. And a new TCP connection starts with a small window, so its first large values take more round trips.

## Routing

- **A route is never withdrawn.** A server that is cut off thinks that all the others are dead, and would otherwise send all of its routing clients' traffic to itself.
- **A lost holder's share is spread** over the other connections by shard number, not given to the main connection.
- **A slow holder is ejected,** as in Envoy's outlier detection, with a cap on the share that may be out. The verdict needs slowness that outlasts one answer, because a single stall delays many answers at once. It showed no gain when it was measured, and [has gone](less-code.md).
- **A watch checks its route between events.** The first version routed only the subscription. A watch that began before the map had come was then relayed for ever, which the test on real servers showed.

## What it gave

On one machine with fifteen servers, routing cut the relayed share from 80% to 0.3% and CPU by 14%, and had a p99 of 49 to 52 ms against a floor of 40.
Places cut the share to 23 to 29% and CPU by 7%. Their p99 was no better there, and in two runs of three it was worse, while the generator was late. [The log](runs/routing.md) has every run.

A move costs its new server about 1.3 ms, or 1.5% of a core at full size. So we didn't build TLS resumption [until later](reconnecting.md). It would need ticket keys that all servers share and rotate, and it saves the signature but not the key exchange.

**Left open.** When every client routes, relays' links go idle and close. A request that then goes around a dead holder may have to wait for a new link to another region.
That is our guess at why a silent death cost routing clients 1.3 s in one run, and headsets 0.7 s.
