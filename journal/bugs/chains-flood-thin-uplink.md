# Puts at frame rate build a backlog on a thin uplink, and fail

**Open.** Failed calls. Found by an outside tester.

**How it showed.** Four objects of 1,000 bytes were put 30 times a second over 128 kbit/s, and 925 to 1,117 of 2,400 puts failed. With the client of c008a149, none did.

**Cause.** A chain sends up to 16 puts and 32 KiB for each object, whatever the link carries. What has been sent can't be merged, and nothing bounds the sum over objects.

**Known fix.** Bound the followers of a whole connection by how fast it drains, and merge the rest. A trial with 2 KiB for each chain proved the cause. TypeScript and C# read the same.

**Test.** `TestPutsAtFrameRateBuildNoBacklogOnAThinUplink`, which is expected to fail. It counts the bytes that the Go client's queues release before any answer.
