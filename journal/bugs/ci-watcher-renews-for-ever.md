# A test kept renewing the object whose expiry it was waiting for

**Fixed.** A fault of the test. Found by CI, where a watch in `TestEachSpaceHasNamesOfItsOwn` showed no expiry for 90 s.

**Cause.** It looked like a lost event, but the object had not expired. The test gave it 50 ms to live at every event of its watch. Each `Expire` makes a new version, and so another event, 16 ms later.
The test passed only when some hiccup lasted 50 ms.

**How we knew.** A copy of the loop that counted its events, with a limit of 15 s, timed out in 50 runs of 50. Those that we read had about 925 events each. After the first, the object had been updated 930 times, and had 29 ms to live.
We had first guessed that `Expire` had failed, since the test ignored its error.

**Fix.** The test calls `Expire` once, and requires it to succeed.
