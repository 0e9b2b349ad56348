# Followers of a dark home's logs kept other spaces' followers waiting

**Fixed.** Failed calls. Found by a tester of logs.

**How it showed.** 500 clients each followed four logs of a home that was cut off. At the same server, new followers of a healthy space waited up to 13 s for their only entry.

**Cause.** All of a server's followers shared 512 reads. Those of the dark space kept subscribing again, and each made a first read of its own, which held its slot for 4 s.

**Fix.** Each log may always have one read under way, and only further ones need room in the pool. [New followers share their reads](crowd-of-followers-stalls-servers.md).

**Cost.** A server can have one read under way for each followed log, beyond the 512. One space can still take all of a server's 10,000 followed logs.

**Test.** `TestFollowersOfLogsThatCannotBeReadHoldUpNoOther`.
