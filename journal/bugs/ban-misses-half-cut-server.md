# A ban misses a server that can't read the list

**Fixed.** A banned token went on writing. Found by a tester, on real processes.

**How it showed.** Server c1 was cut from two of the three servers that hold the list of revocations. It still reached the server that took the ban, and a majority of a space's home. `revoke` succeeded, and the token wrote to that space through c1 until the cut healed.

**Cause.** A server told its peers of a ban only if storing it was slow or failed. Otherwise they were left to read it.

**Fix.** It tells them once the ban is stored, too. That is one packet, which may be lost, and has at most 64 subjects. Such a server learns of a longer list only when the cut heals.

**Test.** `TestAServerThatCannotReadTheListIsToldOfARevocation`.
