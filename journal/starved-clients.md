# A starved process of clients kept itself starved

**The problem.** [On sixty machines](runs/full-size.md#just-over-half-the-load), every failed call came from a load machine that its host had stalled, and such stalls lasted for minutes. Each had 1,650 clients in one process, as a gateway or a test rig may.

## The scene

Nine servers with TLS share four cores, and the generator has a fifth, of which it needs about half. Its 1,650 clients make 4,000 calls a second. For 10 s it is stopped two thirds of the time, in random spells of 80 ms on average.
[A patch](slow-calls.patch) counts each client's searches and attempts to connect. The machine was shared with other tests.

**The process did not recover.** A minute after the last spell, when the run ended, it was still beginning 1,000 handshakes a second, of which under 1% succeeded.

1. Answers wait for the process, so five in a row take a second, and each client [leaves its "slow" server](leaving-slow-servers.md). The watchdog allows for a process that stands still. This rule did not.
2. A handshake waits in the same queue, several times. So the client starts more beside it, and all time out after their key exchange has been paid for.
3. The verdict was never taken back, and later rounds try up to sixteen servers.

**Wrong guess: standby connections, or servers that send their clients away.** Neither occurred. No server was given up as silent, but for a handful.

## The rule

Before a search that its server has not asked for, the Go client yields to the scheduler. If it takes over 50 ms to be run again, the client skips the search, and takes back any blame that it had put on that server.
It still moves when it has no server, is told to, or [gets no call served](bugs/busy-process-stays-in-cut-off-region.md). TypeScript and C# have no such rule, as a browser or a headset has one client.

| one run each | before | after |
| --- | --- | --- |
| failed calls, of 96,000 | 37,521 | 4,711 |
| after the last spell, calls failed | until the load ended | for under 9 s |
| attempts to connect | over 55,000 | about 100 |

An earlier run without the rule, on cores that a simulation was also using, failed 14,304 and dialled for 20 s. The calls that still fail are those for which the process has no CPU.

| not chosen | |
| --- | --- |
| go by how late the watchdog's timer rings | Go runs a timer's goroutine next, and one whose answer has arrived last. It also rings only in some calls |
| go by the age of the server's clock reading in an answer | That is as old if the server's own link is slow, which is what the rule is for |
| a limit on a process's handshakes | Dials of dead servers would hold its places, just when the others are needed |

## A congested link

That rule doesn't cover a process that has CPU, behind a link that delays all its clients. A tester put 600 clients with TLS behind one queue, which they filled to 80%, and narrowed it for 2 s. [The storm](bugs/starved-clients-redial.md) didn't end.
Of one run's 13,701 attempts to connect, 9,206 were searches for a quicker server, 12,012 timed out, and 433 succeeded. These are the tester's trials with the Go client, before the rule above.

| one change | failed, of 60,000 |
| --- | --- |
| none | 10,152; 11,466; 11,935 |
| never redial | 0; 0 |
| no standbys | 11,339; 12,286 |
| never go abroad | 7,372; 8,367 |
| four dials, and then one every 4 s | 2,180; 2,963 |
| attempts get 20 s | 915; 1,070 |
| A: a silent connection keeps its calls until another answers, and is taken back if it answers first | 13,413; 16,169 |
| B: the search for a quicker server gets one round | 4,795; 5,349 |
| A and B | 0; 0 |

All three clients have A and B. After either, the client forgets the attempts that failed, and leaves no slow server for 30 s, or [for 10 s after A](bugs/slow-server-behind-balancer-keeps-clients.md). New calls still wait while a connection is silent, since a write that was sent there would be in doubt.

With the rule above alone, one run failed 1,552 of 72,294 calls and opened 2,911 connections. With all, one failed none of 71,600, and opened 1,738. The machine was crowded in both.

**A routing link** has no search of its own. When its ping is overdue, the client pings the main connection and one other link, and gives the link up once either has answered. Those pings are behind the link's own in any queue that they share.
To go by any bytes that other connections receive would be free, but in a congested queue those are old answers, and prove nothing.

**A dead server is left as quickly.** These are the medians of nine new clients each, in ms, from when a scripted server falls silent until another has answered.

| | Go, before | after | TypeScript, before | after | C#, before | after |
| --- | --- | --- | --- | --- | --- | --- |
| a get | 136 | 135 | 147 | 149 | 191 | 190 |
| a watch | 906 | 908 | 968 | 970 | 957 | 952 |
| a get over a link | 305 | 307 | 362 | 364 | | |

**Not traced.** Behind a relay that was stopped most of the time, the tester's trial of A and B failed 0 to 223 of 180,000 calls in seven runs, and 102,968 in one. A client that never redials had one such run too, on a starved host.

## The 415 connections a second

Calm clients on sixty machines opened that many, against `423a2fdf`'s 111. We did not reproduce it, and changed nothing. It is seven a second for each server, at about 0.7 ms each, or a quarter of a percent of its two cores.
[Strain](starved-servers.md) can explain half: 103 verdicts in ten minutes, each of which moves 667 clients away and back, make 229 a second. The rest are probably [standbys](standing-by.md), of which a server's hiccup opens one for each client with a call under way.
