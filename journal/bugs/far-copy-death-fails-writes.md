# The death of a far copy fails writes that another server's death would not

**Fixed.** Failed calls. Found by an outside tester.

**How it shows.** Under `--survive region`, the far copy is killed. With a deadline of 800 ms, two or three of 197 puts ended as unknown. The default deadline hides the pause of about a second.

**Cause.** Every answer waits for the one far copy, and a stand-in is invited only after the heartbeat timeout.

**Fix.** A member whose write has waited a quarter of a second for a silent far copy invites a stand-in on its own word. So no write fails whose deadline is 0.7 s plus five round trips from the home to the stand-in. A shorter one still can, and only a second far copy would meet it. [The rule](../far-seat.md) has the numbers.

**Test.** `TestAFarCopysDeathFailsNoWriteWithAShortDeadline` in the simulator failed before the fix. Its control kills a member at home.
