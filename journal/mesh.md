# The mesh: links, gossip and time

Figures are from meshes on loopback in one process, on a busy machine, with round trips of
40, 80 and 120 ms emulated.

**Links.** Wake-ups and system calls are the cost, so a writer sends all that is due in one
vectored write, pings and pongs ride with frames (a pong says how long it waited), and one 25 ms
tick does all the timing. On two cores a link carries 1.6M small frames a second, or about
600 MB/s of 4 to 64 KB ones, with every byte checksummed. Closing a link on purpose must lose
nothing, as nothing is resent: both ends say bye and read on. That serves idle links, leaving,
and the spare link left by simultaneous dials. A new cluster id is shaken on in place for the
same reason. Once a dial fails, `Send` says no until a background dial succeeds; queueing for
each retry would turn "unavailable" into "outcome unknown".

**Emulated delay** is served by the sender, from a timerfd on a 250 µs grid, because an idle Go
process rounds its timers up to a millisecond. An echo over 40 ms took 0.98 ms too long, and
0.65 ms once the alarm allowed for its own lag. Opening a link pays for TCP's handshake too.
Not emulated: a killed process's reset arrives at once, and its frames in flight die with it.

**Cluster time** is now [a median](clocks.md). At first it only jumped forward, so every overestimate stayed. The first version took half of
each link's quickest round trip as the one-way time. With 60 servers linking at once, the first
samples were all slow, and the cluster's clock ran 138 ms ahead. It now uses the quickest trip to
the whole region, less a doubt that shrinks with the number of samples: 1 ms ahead after the same
run. Forgetting that minimum at 200 ns a sample was a wrong guess (241 ms of creep in a simulated
hour at 20 ms jitter); at 20 ns it is 16 ms. With one clock 5 s off, 60 servers were 2.4 ms apart
two seconds after linking and 0.5 ms after nine. The price: if a route gets longer for good,
servers with wrong clocks lag by half the difference for a long while.

**On a starved machine** it is only as good as the quickest pong. `TestClockFollowsThePeerAhead` wanted 2 ms within 30 s, and failed once.
With 110 or 170 busy loops on its core, the same steps failed 4 times in 8: the median trip over 40 ms took 80 to 370 ms, the doubt stayed at several
milliseconds, and in two runs no trip at all was under 51 ms. The follower ended 2.5 to 15 ms behind, and the leader never crept. A late pong can't be
told from a slow clock, and guessing high is the 138 ms above, so the system stays. The test was wrong to time a shared machine. Allowing for its own late wake-ups still failed 2 runs in 8.
Now `clock_test.go` carries the real pings and pongs by hand, in a time of its own, and wants the 2 ms within 3 s; over sockets it asks only that the jump is followed.

**Gossip** is memberlist, and needs UDP. A probe lasts 650 ms so that a server slowed by 500 ms
stays a member. Three things are added, from reading how memberlist merges lists:

- A server back from a pause or isolation would accuse the living and revive the dead. So after
  4 s of hearing nobody it throws its memberlist away and joins afresh.
- Everyone that it knew may be gone by then. So the addresses of vanished servers are handed on
  at each join, and the cluster as a whole tries each twice a second, less as they age. Only the
  same server or the same cluster is accepted there: addresses get reused.
- Each packet carries a digest of its sender's list. A server that keeps differing swaps lists,
  so missed news needn't wait for the periodic exchange.

| | 60 servers | 600 |
| --- | --- | --- |
| gossip at rest, bytes a second a server | 345 | 328 |
| a join or a new state known to all | 0.2 s | 0.5 s |
| a killed server gone from every list | 4.3 to 5.5 s | 6.9 s |
| a third of the servers gone from every list | 14 s | |
| all lists whole after that partition heals | 0.5 s | |

600 servers joining at 25 a second formed. At 100 a second, sharing 16 cores, they ran out of CPU
and did not ([why](fleet.md)). A process frozen with SIGSTOP at 80 ms was suspect after 136 to 262 ms; woken after
both servers that it knew had been replaced, it was a member again in 250 ms.
