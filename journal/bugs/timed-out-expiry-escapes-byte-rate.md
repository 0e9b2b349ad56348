# A change of expiry with a short time limit was never charged

**Fixed.** Security. Found by a tester of the fixes.

**How it showed.** With a limit of 75 ms, a token had 37 times its `bytes_per_s` stored. Every call ended as unknown, and was applied.

**Cause.** The size came only with the coordinator's answer.

**Fix.** After an unknown outcome the server reads the object, and charges its size. To charge the largest size instead would lock out the owner of a few hundred small locks after an outage.

**Test.** `TestARequestThatTimesOutIsChargedToo`. A get or a snapshot that times out still pays for no bytes.
