# When a whole region runs out of notice, one newcomer takes nearly all its seats

**Open.** Missed notices and slow calls; none failed, and nothing was lost. Found on [sixty machines](../runs/full-size.md#again-with-a-client-that-doesnt-feed-its-own-stall).

**How it shows.** Twenty servers of a region were replaced at once. They had `--notice 30s`, and their data needed longer. After 21 s about 990 shards got stand-ins, and one newcomer then held ten times its share.
It copied 11 GB, and its disk reached 90%. Those shards were short of a copy for up to 109 s, and ten leavers were still running when they were killed at 120 s. In the other two regions the fullest server held 2 and 6 times its share.

**Cause,** by reading and from the logs. A newcomer stands in only once it has taken in its own shards, or after 30 s (`backfill.established`). One leaver had finished by 21 s, so only one server of the region was willing. Nothing bounds the seats that a willing server takes.

**Options, none built.** A stand-in could decline a leaver's seat once it has a share's worth waiting, though never a dead server's. Or a newcomer could stand in for the seats that it is already due to get.
Either changes who is invited when notice runs out, and needs the simulator and the fault tests first.

**Test.** None.
