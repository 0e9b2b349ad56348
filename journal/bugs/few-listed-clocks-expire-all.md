# With a list of regions, a third of the clocks expired every object early

**Fixed.** Lost data. Found by a tester of lists of regions.

**How it showed.** Twelve servers in six regions, of which a plain `init` listed three. After a power cut, two of those regions started an hour fast. A lock with 30 minutes left was gone at once, also in a space whose own servers' clocks were all right.

**Cause.** Only the default space's members voted on the time. That was every server, until lists.

**Fix.** [Most regions must bear out](../timers-carry-the-time.md) the time that those propose.

**Cost.** That cluster now waits, with its time in doubt, until the clocks are set right or an operator confirms the time.

**Tests.** `TestAQuorumThatIsAMinoritySetsNoClock`, and `TestNoMinorityOfClocksMovesTheTime` in the simulator. Its usual seeds had only ever made the first server's clock wrong.
