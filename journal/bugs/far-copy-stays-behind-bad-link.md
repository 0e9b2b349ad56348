# A far copy stays behind a link that carries heartbeats but no data

**Open.** Failed calls. Found by an outside tester.

**How it shows.** Under `--survive region`, the way to the far region drops packets over 1,200 bytes. Every put of 4 KB ended as unknown for the 60 s watched. A third region was healthy, and `status` reported nothing.

**Cause.** `node/failover.go` replaces a far copy only if its heartbeats stop, and a server is sick only if it fails most of its peers. This was read in the code, and not proved by a patch.

**Known fix.** Judge a far copy by whether it confirms writes, and replace it in another region if it doesn't.

**Test.** `TestAFarCopyBehindALinkThatLosesDataIsReplaced` in the simulator, an expected failure. Its control cuts the far region off altogether, and must pass.
