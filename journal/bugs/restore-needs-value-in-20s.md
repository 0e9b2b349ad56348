# A restore fails if one value takes over 20 s to cross its link

**Open.** Failed calls. Found by a developer.

**How it shows.** The restore exits 4, and names the objects that are in doubt.

**Cause.** Each write has 20 s, and one whose outcome is unknown is never sent again.

**Tried.** [A write of 1 MB was given 70 s](restore-floods-thin-uplink.md) at 300 kbit/s. It still ended unknown. So does a plain `put --timeout 100s`: a server gives any request 20 s to arrive (`frontend.Timeout`), since it holds memory for it meanwhile.
A fix must make that guard go by progress, and then give the restore's lone writes longer. Neither was tried.

**Test.** `TestARestoreWaitsForAValueThatOutlastsACall` is expected to fail. Its link is a fake, so it shows only the restore's own limit.
