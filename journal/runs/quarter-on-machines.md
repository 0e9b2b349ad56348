# A quarter of Driftline on separate machines

**The questions, which one machine can't answer.** [Sixty machines](../where-the-time-goes.md) were too crowded to rank two builds, and no skeleton ran beside them.
With a disk for each server, and cores to spare for the machines' own network:

1. How far is calm p99 from the skeleton's?
2. Does today's build keep its notices as well as `423a2fdf`, and what do clients feel of a replacement and a death in each?

Fifteen servers, a spare in each region and twelve load machines are the fewest that carry `quarter.json` with that slack.
