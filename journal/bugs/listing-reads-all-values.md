# A listing beside a member that was behind read every value that it lacked, all at once

**Fixed.** Failed calls. Found by a tester of the fixes.

**How it showed.** A server was paused while 2,000 objects of 1 MiB were written. A listing then failed, took both healthy servers to 2 GB, and failed another client's puts. [An earlier fix](listed-then-not-found.md) caused this.

**Cause.** An index ended with the first quorum, which had the member that was behind. The scan then read all that they disagreed on, 256 values at a time in many shards, though the other two members had it all.

**Fix.** If over 256 KiB isn't agreed, the index waits for the other members that aren't suspects, and an entry that any quorum has is agreed. And all of a server's scans together read about 16 MiB at a time.
With 1,500 objects, the tester's case then listed in 0.3 s, at 241 MB and with no failed put.

**Cost.** Such an index takes a round trip to the farthest member. If one member is behind and another is down, a listing must still copy the values, and may time out until that is done.

**Test.** `TestAListingAtAMemberThatIsBehindReadsNoValues`. `TestScansReadABoundedNumberOfBytesAtOnce` has the bound on bytes.
