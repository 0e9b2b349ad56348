# Values that were saved under `lost+found/` never expired

**Fixed.** Data outlived its time to live. Found by a tester.

**How it showed.** A server that `recover` had given up was started again. It saved 20 of 20 sessions whose five seconds had long passed, with no expiry.

**Cause.** An overruled copy saves by a client's write, and passed on only the bytes. So did the hand-on of saved versions.

**Fix.** Every such write has the time that is left as its time to live, and the old expiry as its upper bound (`timeLeft` in `node/rescue.go`). An overdue value is written too, and expires at once, so no server drops a value by its own clock. The write waits while the time is unconfirmed.

**Test.** `TestASavedValueKeepsItsExpiry`, with real servers.
