# Followers on slow links kept the followers of other logs waiting

**Fixed.** Failed calls. Found by a tester of logs.

**How it showed.** 500 clients caught up on a log of 2 MB, each at 256 kbit/s. A new follower of another log waited up to 12 s for its only entry. A tester of tokens found it too, as `slow-followers-stall-others`, with a wait of 20 s.

**Cause.** A follower held a page of 512 KB until it had taken it all. Each counted in full, even if it was shared. Once they came to 64 MiB no follower could read, and every new one needs a read.

**Fix.** Nobody waits for that memory. A new page pushes out those that have been held longest, and a shared page counts once. A follower that loses its page reads again from its position, and asks only for as many entries as it had taken. That doubles with each page that it finishes. Sizing every read by its follower's speed was rejected without a trial: a small page costs the members nearly as much as a large one.

**Cost.** While the pool is full, the slowest followers read some entries twice.

**Test.** `TestSlowFollowersHoldUpNoOtherAndLoseNothing`.
