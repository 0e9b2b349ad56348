# The brief's own size, and ten times its fleet

**The questions, which one machine can't answer.** Thirty-two cores carry 15% of Driftline's load on one disk, and about 120 servers.

1. Do sixty servers with disks of their own carry 300,000 calls a second for ten minutes, through replacements and deaths, with no failed call or missed notice? [Earlier runs](../where-the-time-goes.md) failed at starved load machines, so these have more.
2. How far is calm p99 from the skeleton's on the same machines?
3. What does the move of 100 GB do to p99?
4. Do 600 servers keep their majorities under churn, and is a server's upkeep within 1.5 times that among 60?

Sixty server machines, a spare in each region and 36 load machines are the fewest that carry the load. Short runs come first, to find what needs fixing before the long ones.
