# After `recover`, one fast clock is believed against two right ones

**Open.** Lost data. Found by an outside tester.

**How it shows.** A power cut destroys two of three disks. The survivor starts with its clock two hours fast, and two empty servers with right clocks join. After `recover`, a lock of an hour is gone within seconds, and a rival takes it.

**Cause.** `Server.recoverShards` gives the clock the forced views. In those the one heir is a majority of every shard, so its wall clock is taken as sure. This is by reading.

**Known fix.** A forced view must not shrink the clock's quorum. Keep the time in doubt while running servers' clocks disagree, or check it against the operator's, as `confirm-time` does.

**Test.** `TestARecoveryDoesNotConfirmOneFastClock`, in the simulator, shows all three servers confirming a time that is two hours ahead.
