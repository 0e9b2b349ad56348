# After some 250 failed conditions, a disk in its reserve stopped taking many conditional deletes

**Fixed.** Failed calls. Found by a tester of the core.

**How it showed.** This remained of [an earlier bug](reserve-stops-conditional-deletes.md). Another program had filled the disks into the store's reserve. After about 250 failed conditions, further ones ended as unknown, and so did the release of a lock.

**Cause.** A failed condition is recorded on disk. Those records shared an allowance of 1 MiB, which came back only with the whole reserve. Without it, 3,200 of them took the cleaner's room, since nothing is freed from the segment that is being written.

**Fix.** In the reserve, a segment that is mostly garbage ends at half a megabyte, so the cleaner gives that room back within a second or two. The allowance is gone: records go by [the room that there is](../full-servers.md#the-order-of-the-reserve), down to 4 MiB above the point at which the store stops.

**Cost.** A busy disk in its reserve may write a checkpoint every second.

**Test.** `TestFailedConditionsGiveTheReserveBack` in `test/security`, with `-full`; `TestFailedConditionsInTheReserveStopNoConditionalDelete` and `TestTheLastOfTheReserveStopsNoConditionalDelete`.
