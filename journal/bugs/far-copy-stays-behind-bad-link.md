# A far copy stays behind a link that carries heartbeats but no data

**Fixed.** Failed calls. Found by an outside tester.

**How it shows.** Under `--survive region`, the way to the far region drops packets over 1,200 bytes. Every put of 4 KB ended as unknown for the 60 s watched. A third region was healthy, and `status` reported nothing.

**Cause.** `node/failover.go` replaces a far copy only if its heartbeats stop, and a server is sick only if it fails most of its peers.

**Fix.** A far copy that leaves a write unconfirmed for 3 s gets a stand-in. The seat returns only to a server that has exchanged a large probe with the home. [The rule](../far-seat.md) has the details.

**Test.** `TestAFarCopyBehindALinkThatLosesDataIsReplaced` in the simulator failed before the fix. Its control cuts the far region off altogether.
