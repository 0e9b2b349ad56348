# Puts at frame rate build a backlog on a thin uplink, and fail

**Fixed.** Failed calls. Found by an outside tester.

**How it showed.** Four objects of 1,000 bytes were put 30 times a second over 128 kbit/s, and 925 to 1,117 of 2,400 puts failed. With the client of c008a149, none did.

**Cause.** A chain sends up to 16 puts and 32 KiB for each object, whatever the link carries. What has been sent can't be merged, and nothing bounds the sum over objects.

**Fix.** In all three clients, the followers of all chains together take no more bytes than the client has had answered in about the last 250 ms, or 4 KiB. Each write counts for 128 bytes more, so small ones are bounded too. The rest wait, and are merged.

**Cost.** After a quiet spell, a burst of over 4 KiB overlaps less for its first round trips. So do writes that each take over 250 ms. With 500 ms, the tester's puts took 1.0 s at the median, at which a client begins to leave its server as slow.

**Tests.** `TestPutsAtFrameRateBuildNoBacklogOnAThinUplink`, and "the followers of all chains are bounded together" in `TestRules`, with a mutant for each client.
