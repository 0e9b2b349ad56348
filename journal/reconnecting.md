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

**The price.** A client that meets three separately cut-off servers in a row waits 30 s to try a fourth. None of this was measured with a crowd.
