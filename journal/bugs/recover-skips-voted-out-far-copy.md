# `recover` restarted a shard from an empty stand-in, without asking for the far copy

**Fixed.** Lost data. Found by an outside tester.

**How it showed.** The far copy crashed, kept its disk and was voted out. The home was destroyed before the stand-in was filled. `recover` succeeded with the far copy still down, and all 200 acknowledged objects read as absent.

**Cause.** `recover` asked only for servers that had seats.

**Fix.** A mark names the servers that have had the seat since it last had a complete copy. Each must be running, or named as lost. See [the rule](../releasing-copies.md).

**Cost.** The operator may have to name a server that was wiped some time ago. The refusal gives its id. A mark has room for the seat's owner and four others, so a fifth is not asked for.

**Test.** `TestARecoveryAsksForEveryFormerFarCopy`.
