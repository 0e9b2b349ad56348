# An unknown add was applied after its client's later put

**Fixed.** Wrong answer. Found by an outside tester.

**How it showed.** A counter that had been set to 0 then read 10.

**Cause.** In Go, a follower withdrew one unknown add without having the turn, and then dropped the record of another that had ended meanwhile.

**Fix.** Only the call with the turn settles, and it forgets just the write that it has settled.

**Cost.** None.

**Test.** `TestALateFollowerSettlesNothingAndEndsInItsTurn`.
