# Behind a chunk that took long to pay for, every fetch was dropped and paid for again

**Fixed.** Failed calls. Found by the simulator, in seeds 17000003297 and 17000008929 at `823d7fb8`, and 17000001478 and 17000001488 at `28bd4a74` with its slowest copy rate put back.

**How it showed.** A catch-up or a handover took over a minute, with few bytes left to copy.

**Cause.** A place's proposal of 5 to 8 kB takes half a minute at those seeds' 200 bytes a second. A source drops a fetch that has waited 8 s, as its puller has given up. But the puller pays when it asks.
In the first seed it paid three times for one chunk, which came at the third try.

**Fix.** No chunk holds up its queue for more than half of a puller's patience. A real server's least rate is 256 KiB a second, so it meets this bound only with the largest values on a congested link.
In the simulator the bound lets large chunks exceed the rate.

**Tried.** Refunding a chunk that brought nothing. That cured one seed of the four.

**Test.** `TestNoSliceHoldsUpTheNextUntilItsPullerHasGivenUp`.
