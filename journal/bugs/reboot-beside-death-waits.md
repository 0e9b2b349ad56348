# A rebooted server waits for a member whose disk has been set aside

**A wait by design.** The fix below was taken out again, since it [made a stale read possible](second-old-disk-reads-stale.md). Crash or hang. Found by an outside tester.

**How it shows.** One of three servers reboots with an honest disk. Another comes back with an old one, sets it aside, and runs on under a new id. Every shard refuses, and `status` asks for `forget` of the former id.

**Cause.** Only an operator's word excuses a member from a catch-up. The server that keeps the set-aside disk knows that its former id will never answer, but nothing acts on that.

**Fix.** That server ran `forget` for its former id itself (`node/formerid.go`), with the same census and merges. It did so once a shard had been stopped by that wait for 10 s, and never if that id has answered it since its start, as the original of a copied disk would.

**Cost.** One case that used to wait now answers, and [can be stale](second-old-disk-reads-stale.md): the rebooted disk has gone back too, unnoticed, and the two were alone in having a write. Two of three disks have then gone back, which is outside the promises, and `status` advised the same command. But an operator who had the newer disk could have brought it back first.

**What is left.** A reboot beside a server that is dead or wiped still waits. [No rule can end that](../forget.md).

**Test.** `TestARebootedServerAwaitsADiskThatIsSetAsideUntilForget` and `TestARebootedServerAwaitsADiskWhoseCopyIsSetAside`, in the simulator.
