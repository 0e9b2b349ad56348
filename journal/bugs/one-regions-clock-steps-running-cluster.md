# One region restarted with a fast clock, and objects expired early in the running rest

**Fixed.** Lost data. Found by a tester of lists of regions.

**How it showed.** With `init --regions a`, that region's three servers restarted an hour fast. The other six had run throughout, and jumped an hour. A lock was gone in a space that listed only them.

**Cause.** The three heard each other first, took themselves for all the members, and elected their time. The rest followed the default space's quorum.

**Fix.** [An election needs most regions](../timers-carry-the-time.md), and first looks for the members of every space. So the three take the time of those that ran on. No wall clocks step a running clock any more.

**Cost.** If the listed region restarts while it is cut off from most others, its time is in doubt until the cut heals.

**Tests.** `TestTheListedRegionMovesNoRunningClock` and `TestEveryWallClockStepsNoRunningClock`.
