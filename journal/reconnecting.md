# Connections that come all at once

**The problem.** Forty thousand headsets that connected at once took 10 to 25 s. The clients made that worse in three ways, which were found by reading them.

| what a client did | what it does now | seen in `TestRules` |
| --- | --- | --- |
| It began another handshake every 200 ms while none was answered, so slow handshakes bred more | The wait doubles with each attempt that is under way, and has jitter. The pause between the first rounds is five times as long | at most 4 handshakes in 1.9 s at servers that never answer, where a fixed wait makes up to 10 |
| In a region that was cut off, it left each server in turn, though none was better | After two such moves without a success, it makes one in 30 s | it stays at the third server |
| Every move was a full TLS handshake | Go and Node resume the session at the next server. Browsers resume with one host at a time, and Mono not at all | the second connection is resumed |

**Resumption gains little.** The key exchange remains, and the server now also issues a ticket. In four alternating runs on a busy machine, a handshake took 787 to 849 µs of the
server's CPU, and a resumed one 689 to 723: 12% less. The ticket key is a hash of the servers' keys file, so it is the same everywhere and changes with each rotation.
That key lives long, so only TLS 1.3 may resume, which keeps forward secrecy. Servers never resume with each other.

**The price.** A client that meets three separately cut-off servers in a row waits 30 s to try a fourth.

## A crowd at busy servers

**The problem.** Ten thousand new clients on a quarter fleet took 8.6 s, and 9,168 calls of connected clients failed. [The log](../results/surges.md) has every run below.

**Half of it was the generator.** The new clients shared its process, so their handshakes made it late, and its connected clients took healthy servers for silent.
Real headsets each have a processor. `bench load --phases connect` now plays the new clients on other machines. With the same servers, connected clients' worst p99 was 6 to 11 times calm
with one process, and 1.0 to 1.1 times with two.

**The other half was the server.** A new client shakes hands twice: with a server from the stable name, and with the one that it is advised to use. Each costs about 0.6 ms:

| | share |
| --- | --- |
| the key exchange, which is X25519 with ML-KEM | a third, and ML-KEM is under half of that |
| the rest of TLS: a P-256 signature, key schedule, ticket and system calls | two fifths |
| the token's Ed25519 signature and claims | a fifth |

No part is large, so we kept the post-quantum exchange. The fault was the rate. At 1,000 a second for each core, handshakes could take three fifths of a server that was already half busy.
Go has no priorities, so the loop and the store's writer waited behind them.

| handshakes a second for each core | connected clients' worst 5 s over calm, in the worst region | 2,400 were served in |
| --- | --- | --- |
| 1,000 | 9.5, 5.1, 4.0 | 3.3, 1.8, 1.8 s |
| 250, on a noisy machine | 3.4 | 2.9 s |
| 150 | 1.14 | 3.1 s |
| 150 if the process uses over half of its cores, else 1,000 (`afd8c2e`) | 1.06 | 3.2 s |
| the same with 200 (`5accf3e`) | 2.8 | 2.4 s |

On the quarter fleet, with the new clients on machines of their own, no call failed. At 150 the crowd took 5.0 to 5.7 s in three runs. At 200 it took 3.9 s, and connected clients saw 1.3 times calm, in one run.
We kept 200. The local run above suggests that it is near the limit.

The signal is the process's CPU time (`connlimit/pace.go`), and not the loop's load: on eight cores a busy loop leaves room for handshakes. A fixed low rate would slow a cold start for nothing.
An [earlier trial](event-loop.md#connections-that-come-all-at-once) found that the rate made no difference, because the generator's lateness hid it.
We did not try a thread of low priority. A starved thread would hold up every stop of the world.

**The price.** A busy two-core server takes in only a few hundred connections a second. A client whose second handshake waits for over a second stays at its first server, perhaps in another region, and tries again later.
