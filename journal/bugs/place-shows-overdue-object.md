# A place showed an object that had expired during an earlier read

**Fixed.** Wrong answer. Found by a tester of the clients.

**How it showed.** With one slow member, 52 of 3,840 calls of `GetPlace` that began 20 ms after an object's time showed it.

**Cause.** A read that ends after its object fell due reports one microsecond left, since zero means no expiry. The place's mirror added that to the time at which its loop got round to the result, and in the same microsecond let a later reader's check pass.

**Fix.** The mirror dates the expiry when the result arrives, a microsecond early. That also removes the loop's delay, which was a second way to be late.

**The rest of the kind.** Only the mirror keeps a result for a later caller. A listing judges each page by the time at which it is made, `GetMany` is made of gets, and a new watcher of an object waits for a read that began after it. Those were read, not changed.

**Test.** `TestAPlaceDoesNotShowWhatExpiredDuringAnEarlierRead`.
