# TLS's records without copies

**The problem.** On sixty machines of their own, CPU set Driftline's p99, and copying memory was 8.9% of a server's CPU. Over half of that, 4.7 points, was in and around `crypto/tls`.
It copies a byte into its record, and our cork copies the record out. On the way in there are two more copies. A relayed value passes through TLS three times, so it paid for six.

| option | |
| --- | --- |
| Let `crypto/tls` read and write the socket itself | It saves one copy of the two, and costs a system call for each record. Not built |
| The kernel's TLS | Our machines' kernels lack it, and so may a user's. Not built |
| Borrow the keys of `crypto/tls` by reflection | The first prototype. It saved 8% in one series and nothing in another, and any release of Go could break it silently |
| Take the records over as the handshake ends | Callers with no token would reach our parser, and a client's tickets would need it too. TLS 1.2 needs the old path anyway |
| Take them over when the loop adopts the connection | Built, and later [taken out](#why-it-is-out-again). By then the caller has shown a certificate or a token |

**How.** The keys come from `KeyLogWriter`, which is a public interface, and stay in memory. The records' numbers are found by trial, so nothing is assumed about tickets or about what `crypto/tls` has read ahead.
The last record that came must open, as data. For the other direction `crypto/tls` seals one byte that is never sent. If the first trial fails, as after a key update, the connection stays with `crypto/tls`.
So do TLS 1.2 and ChaCha20. The cipher and the derivation of keys are still Go's.

**Checks.** The Go client keeps `crypto/tls`, so every test with credentials has it at the other end. One test gives both the same 400 streams of padded, empty, damaged, repeated and oversized records,
alerts and key updates, and requires the same bytes and the same kind of ending. We differ in two ways: a key update that is split across records is refused, and a failure sends no alert.

## What it gained

`three-servers` at 10,000 calls a second a server, by [this method](two-loops.md#method), for 14 s, on a 32-core EPYC whose host stole up to 8%. The later build also reads and writes sockets by `recvfrom` and `sendto`, which skip the kernel's checks for files.

| six runs in turn | µs a call | p99, ms |
| --- | --- | --- |
| `64cf5cc6` | 131, 129, 129, 125, 126, 129 | 111, 84, 87, 70, 75, 80 |
| with both changes | 126, 124, 123, 119, 121, 122 | 87, 104, 72, 61, 70, 71 |

That is 4.4% of the CPU. The records alone saved 3.7%, in two runs of 6.5% and 0.8%, where half of a crowded machine's six servers ran each build at once.

## Why it is out again

It was 294 lines of our own TLS on the path of trust, beside a library that does the same job, and it drew the session's keys out through a hook that is meant for debugging.
A second reading found no fault in it. But that reading was ours too, and no fix to `crypto/tls` would ever reach it.
In return it saved 3.7% of the CPU on one machine. It did not move p99 beyond the noise, and [on sixty machines](../results/sixty-machines.md) the build that had it took no less CPU than `423a2fdf`.

So all records go through `crypto/tls` again, and a call costs about 4% more. `recvfrom` and `sendto` stay. [tls-records.patch](tls-records.patch) has the code and its tests.
It is worth a second look if CPU ever sets the bill and someone from outside has reviewed it, or if the kernel's TLS is there to take the records instead.
