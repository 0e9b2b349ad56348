# The `recover` that a rebooted only heir asks for hangs while it is alone

**Fixed.** Hang. Found by a tester, on real processes.

**How it showed.** Two of three servers were lost and recovered, and the survivor rebooted before another had joined. The `recover` that `status` printed had not ended after two minutes. The log advised a `forget` of the server itself, which is always refused.

**Cause.** A restarted server isn't ready until a peer has checked its disk, and only a ready one took `recover`.

**Fix.** A server takes `recover` alone if it is [the only heir](only-heir-goes-back.md) of every shard (`IsLoneHeir`), and the recovery ends its wait for a peer. Before, any empty server ended that wait, though it knew nothing of the disk. The log names `recover`.
Any other restarted server must still reach one other. That includes an only heir whose disk is proven.

**Test.** `TestAnOnlyHeirThatRebootsIsRecoveredAlone`, on real processes.
