# A client for Unity, and one suite for every client

**The problem.** Headsets run Unity, and had no client. The two clients that existed had separate tests, and had drifted apart.

## The C# client

| question | options | choice |
| --- | --- | --- |
| protobuf | Google.Protobuf; a codec by hand | By hand, in 170 lines. The library uses reflection, and would be a dependency that Unity's packages can't declare |
| concurrency | locks, as in Go; one event loop, as in TypeScript | A loop. The rules for retrying and moving then need no locks, and the game's code never runs on it |
| ordering a watch | check an event when it arrives; check it on the game's thread | On the game's thread, just before the callback. An event can wait a frame there, and a read can overtake it meanwhile |
| TLS version | ship a TLS 1.3 library; admit TLS 1.2 | The `--listen` port now admits 1.2 from clients, with ECDHE and AEAD ciphers only. Mono has no 1.3. Servers still require 1.3 of each other |
| the private CA | `X509Chain`; Bouncy Castle; pinning the server's certificate; checking the one signature ourselves | Ourselves, in `Tls.cs` and `P256.cs` |

The last choice goes against the rule of using libraries. The platform still does the handshake and all the encryption, and our part verifies one signature on public data.

| instead | what we found |
| --- | --- |
| `ECDsa` | On Mono 6.8, `ECDsa.Create` and `ECDsaCng` throw `NotImplementedException`. Unity's runtime is a fork of Mono ([mono#18821](https://github.com/mono/mono/issues/18821)) |
| `X509Chain` | It throws `NotSupportedException` on our ECDSA certificates |
| Bouncy Castle | Version 1.9.0, built from its source, loads on Mono and verifies our certificates. It is 2.8 MB, and `mcs` can't compile 2.6.2. It is published on NuGet, which a Unity package can't depend on and our builds can't reach. So the repository would have to carry it as a binary |
| a pin | It would break at each renewal |

So ours stays. It gave the right verdict on all 241 of Wycheproof's cases for P-256 and SHA-256 whose r and s have 32 bytes, in a run by hand. `TestCertificates` shows it forged, expired, misnamed and stolen certificates.

Unity, IL2CPP and Microsoft's .NET were not run. No reference assembly for .NET Standard 2.0 was at hand, so the tests compile against .NET Framework 4.6.1's.

## A headset's garbage

A put of 32 bytes allocated 15 KB, in tasks, timers, cancellation sources, memory streams and copies. A call is now one object that is its own
state machine. The loop has a thread, and polls deadlines every 10 ms. Two more threads read and write the socket through reused buffers.
On Mono 6.8 a put then allocates 848 bytes beyond its value, a get 861, and a put with a time to live in a stream 866 (`TestHeadset`).
The last 270 came from `RunContinuationsAsynchronously`, and from a lambda in a generic method, which `mcs` doesn't cache.
Chains, spaces and watches later took all three to 1,041-1,049 on a busy machine, past the test's limit. They are 835-849 on the same machine now that a name is encoded straight into the frame, and fields that few calls need are allocated only by those calls. The two changes were measured together.

**With TLS the target of 1 KB is missed.** The bottleneck is Mono's `SslStream`: the same client makes 860 bytes without it. These are bytes for each call, in three runs on a real cluster.

| TLS | a put or a get | a put in a stream | |
| --- | --- | --- | --- |
| `SslStream`, with blocking calls | 6,440 to 6,750 | 3,180 to 3,260 | It hands each read and write of the socket to the thread pool |
| Bouncy Castle 1.9.0 | 5,550 to 5,710 | 2,830 | Dropped. It was tried outside the repository |
| **`SslStream`, with asynchronous calls over a socket that blocks** | **2,430 to 2,450** | **1,510** | Kept, in `Streams.cs`. No call ever has to be resumed |

The 1.6 KB that remain are made inside `SslStream`, for one write and one read. Unity has another TLS provider beneath that class, which was not measured.

## Leaving a Mono program

Mono 6.8 can hang if a program exits while its thread pool is at work. `Ball.cs` hung in 9 runs of 300, and a program without our client in 1 of 240.
Keeping the loop's thread alive was no help (2 of 60). Nor was a `Dispose` that waits for the client's threads (19 of 500), or `Environment.Exit` (11 of 300). The example now sleeps for 200 ms first, and hung in none of 300.

## The suite

The tests could have been written once in each language, or as data with an interpreter in each. We chose one Go test and a
[line protocol](../test/conformance/README.md), because the clusters, the faults and the history checker are already in Go, and a driver is only about 100 lines.
Pipes widen each call's interval, so the history check is a little less strict than one in the same process.

Real clusters rarely call on most of the protocol's rules, so `TestRules` plays the server from a script. It showed that the TypeScript client lacked two of them.
It stayed with a server that answered pings but nothing else, and with one that kept giving its watches up. Both are what a server does when it is cut off from its peers.

Seven of eight one-line changes to the C# client's rules later passed the suite. `TestMutations` now makes 44 such changes to each client, and each must
fail the test of its own rule. Its first run showed that the new test of "another cluster is not used" could not fail.

A second pass over [protocol.md](../docs/protocol.md) found twelve rules with no test, and more with no mutation. There are now 73 mutations, a few of which don't apply to every client.
All three clients already kept those rules, but three of the new mutants lived until two tests were made stricter. Not tested: the lengths of the random waits, and so `Advice.hurry`; and routing, which C# lacks.

**Mutants rot.** CI tries one in five. A later run of all of them, about 500, found four alive, and no client at fault. Two changed the wrong line, since their text had come to appear twice, so it must now appear once.
The other two were of "conditions are not merged", whose scene never had two alike in a row. It now has. That run was on crowded cores, where a scene that runs out of time also counts as a catch.

**A wrong guess.** `TestChurn` first required that no call fails. But it ends by killing and restarting a server in each region, and those restarts came within a second of each
other. In 2 of its first 5 runs a write then ended *unknown* after 10 s. That is the limit of [promise 5](../docs/conditions.md#5-a-death-fails-no-operation): a member
that has just restarted has forgotten its votes, and the cluster calls itself settled before that stops mattering. It strikes the client of the last server to be killed:
C#, or Go when the order is reversed. The test [was changed](test-changes.md). Votes have outlived a restart since, and the test again excuses nothing.

## A region that isn't there

A misspelt region used to be accepted silently, and so was a home region that a wrong certificate made unreachable. Refusing to connect was the
obvious cure. But advice lists only live servers, so a client can't tell a misspelling from an outage, and in an outage a headset must carry on. So each
library warns, once for each stay, with the reason. The command line can read the status, and refuses a region that no server has, live or dead.
