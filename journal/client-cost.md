# What the Go client and the generator cost

**The problem.** Together they took 100 µs of CPU for an operation. The generator of a skeleton, which does only the unavoidable work, took 40. **That target is missed.**

All runs are `three-servers.json` with TLS, 417efe0's servers, and four cores for the generator. Each has 2,000 objects, 11 s of warm-up and 4 s measured.
The host was busy, so everything cost more than those first figures.

**The profile is flat.** By `perf`, 41% is in the kernel, which by itself is about the skeleton's whole cost. Receiving takes 31%, sending 21%, Go's scheduler 21%, and the caller's goroutine 22%.
The collector takes under 1%. An operation passes through four goroutines: the schedule's, the caller's, the sender and the reader.

| | µs an operation, alternately | system calls | |
| --- | --- | --- | --- |
| as it is | 136, 142, 139 | 4.3 to 5.7 | |
| the caller sends its own request | 132, 122, 123 | 4.2 to 5.3 | A caller would block past its deadline on a frozen server's full socket |
| the schedule wakes at most once a millisecond | 142, 134, 129 | 4.4 to 5.3 | It adds 0.7 ms to every latency that is measured |
| the skeleton, one run | 65 | 3.1 | One epoll loop, with no goroutine for a connection or a call |
| the same with a turn every 500 µs, one run | 55 | 2.6 | |

Sending from the caller saves a tenth. To be safe it needs a write that can't block, through TLS and through any dialer that the application gives. That is too much code for the gain, so both trials were dropped.
The rest of the gap probably needs one event loop for all of a process's clients, and calls that take callbacks. Only a benchmark has thousands of clients in a process.

## Lateness

A generator at a quarter of its machine was still late by 5 to 75 ms at p99. One cause was its collector. Every value was garbage, 17 KB for each operation, so even with 1 GB of ballast
a collection came every 3.3 s. Each took 35 to 90 ms, because it scans the stacks of every client. That is over 1% of the time, and so it reaches the p99.

The client now reads values into pooled buffers, and an application may give them back with `Recycle`. The generator does, and makes its values in such buffers too.
About 2 KB for each operation remain, in no one place. The ballast now lasts 30 s of that.

| 30 s, four cores, alternately | µs an operation | late at p99, ms | late at most |
| --- | --- | --- | --- |
| before | 113, 113, 113 | 19.1, 3.1, 3.8 | 86, 43, 47 |
| pooled | 113, 113, 113 | 18.3, 2.0, 3.9 | 56, 39, 16 |

So the CPU is the same, and on this busy host the gain in lateness is small: most of it came from the host. In the profile, making and checking values take 2%, each call's deadline 2 to 5%,
and the goroutines for calls about 1%. The rest is the kernel, TLS and the scheduler, as above.

**A wrong start.** With 4 s of warm-up the generator ran hundreds of milliseconds late on half its cores, and the figures meant nothing. It is then still touching its heap for the first time, which is the likely cause.
