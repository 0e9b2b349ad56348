# The death of a far copy fails writes that another server's death would not

**Open.** Failed calls. Found by an outside tester.

**How it shows.** Under `--survive region`, the far copy is killed. With a deadline of 800 ms, two or three of 197 puts ended as unknown. The default deadline hides the pause of about a second.

**Cause.** Every answer waits for the one far copy, and a stand-in is invited only after the heartbeat timeout. This was read in the code, and not proved by a patch.

**Known fix.** Keep a second far copy, or let an overdue write be confirmed by a standby outside the home that a recovery also reads.

**Test.** `TestAFarCopysDeathFailsNoWriteWithAShortDeadline` in the simulator, an expected failure. Its control kills a member at home, and must pass.
