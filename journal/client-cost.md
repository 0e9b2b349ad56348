# What the Go client and the generator cost

**The problem.** Together they took 100 µs of CPU for an operation. The generator of a skeleton, which does only the unavoidable work, took 40. **That target is missed, and the client is unchanged.**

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

**A wrong start.** With 4 s of warm-up the generator ran hundreds of milliseconds late on half its cores, and the figures meant nothing. It is then still touching its heap for the first time, which is the likely cause.
