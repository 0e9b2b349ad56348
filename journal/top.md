# Who causes the load

**This is not in the product.** It was built, and tried by a tester, but is a feature, and work had turned to bugs alone. [top.patch](top.patch) has it whole, against the commit that removed it.

**The problem.** An operator could see that a cluster was busy, and which objects were hot, but not whose calls those were. The aim is calls, bytes and refusals by subject and by place, in bounded memory, for under 1% of a call's CPU.

## Where to count

The dashboard's sampler sits in the engine, which knows no subjects and never sees what a token's rights or limits refuse. So the count wraps each client's data path, outside its pass.
The checks that a frontend makes before that, such as HTTP's before it reads a body, count their own refusals. The first test missed those, and a thief over HTTP didn't show.
Servers send their 50 heaviest rows with the dashboard's reports, so there is no new message, and an older server is simply named as missing.
At first only gossip's live members could be named so, and a server that was cut off passed its own load off as the whole cluster's.

## How to count

The cost is the share of three servers' CPU samples whose innermost function of ours is in the package, with 2,000 subjects and 100,000 untagged names. The method is [below](#the-cost-of-top).

| option | a loop alone, ns: few keys, 10,000 subjects, and also a million places | in servers |
| --- | --- | --- |
| Space-Saving, with 1,024 keys, dropping half at a time | 360, 1,500, 2,300 | not run |
| the same, taking in new keys by chance once it is full (sample-and-hold) | 240, 710, 1,400 | 1.7% |
| **a threshold sample of about 256 calls a second** | 160, 410, 790 | **0.85%** |

The loop alone misled: sample-and-hold looked like 0.3 to 0.7% of a call. A server does 200 µs of other work between two counts, so the tables are out of its caches, and each look-up misses.
The cure was to touch no table for most calls. What is left is mostly the wrapper: a copy of the request, and a closure.

The price is that a busy server's figures are estimates, which can be too high as well as too low. Space-Saving's are never too high. Among thousands of equal subjects the rows show only who was lucky, at a few times their true rates. That is still far below anybody who matters.

A call weighs 2 KiB plus its bytes, so one rare upload is always drawn. A refusal is nine times as likely to be drawn as a plain call.

No library was used. The summaries that we know of for Go keep one number for a key, and a row needs three. The sample takes about thirty lines.

## The cost of top

Measured as `theseus top` was added. Three servers and their 2,000 clients shared three cores of a busy machine, at 7,200 calls a second and about 200 µs of CPU each.

```sh
theseus bench three-servers --secure --calm --set ops_per_s=6000 --set value_bytes.min=100 --set value_bytes.max=1000
```

`perf record -g` sampled the servers for 10 s. Counting took **0.85% and 0.86%** of the samples, against an aim of 1%. A third profile had almost no calls in it, and is left out.
That includes its allocations, but not the collector's later work. It would be a larger share of a cheaper call: `go test ./internal/top -bench .` gave 160 to 790 ns. The cost for a watch's event wasn't measured.
