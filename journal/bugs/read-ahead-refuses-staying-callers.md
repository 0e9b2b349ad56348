# Reading ahead for long Redis `DEL`s fills the shared backlog, and other callers' `DEL`s fail

**Open.** Failed calls, with no loss and no wrong answer. Found by a tester of fixes.

**How it shows.** Three callers each pipeline three `DEL`s of 4,000 keys and 50 MB. A bystander sends one such `DEL` with 30 KB behind it. All stay, and there is no fault. The bystander got *unknown*, with 3,432 keys left, and six of the others' commands failed. With 5 MB each, none did.
In single runs, a lone `DEL` also failed with 70 MB behind it, as did four with 45 MB each.

**Cause.** [The fix of a worse bug](long-del-outlives-hidden-close.md), which lost data, so it stays. A long command reads up to 16 MiB ahead each second, to look for a close, and holds that until it ends. All connections share 128 MiB. One that gets no room can't show that its caller is there, so its writes are refused.

**Tried.** We let each connection hold 128 KiB outside the shared limit. In one run on real servers the bystander was served, but two of the others' commands still failed.
And it lets more writes follow a hidden close. Any bytes that are read let fresh ones in, which pass for a sign of the caller for another second. On a bare socket, the last write began 0.9 s after the close with no room, and 2.0 s after it with 128 KiB (three runs each). We took that out.

**Not tried.** To do that, and also refuse a write whenever reading ahead runs out of room. That would refuse some large pipelines that are served now.

**Test.** `TestOtherPipelinesLeaveRoomToLookForAClose` is expected to fail. It shows the bystander's case.
