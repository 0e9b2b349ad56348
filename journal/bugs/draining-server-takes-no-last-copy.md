# A last copy was lost because the only other server was draining too

**Fixed.** Lost data. Found by an outside tester.

**How it showed.** Two of four servers were destroyed, and both others got SIGTERM. One was taken away after its notice. After `recover` on the other, about half of 200 objects were gone.

**Cause.** A copy was offered only to servers that were not leaving, and a leaver refused it.

**Fix.** Leavers are the last resort. Such a server reports the merge as partial, so the sender doesn't call its data safe, and two leavers can't release each other.

**Cost.** A server that has taken a last copy can't finish its own drain until a new server has joined, or the shard works again.

**Test.** `TestALeaverTakesALastCopyAndReleasesNobody`.
