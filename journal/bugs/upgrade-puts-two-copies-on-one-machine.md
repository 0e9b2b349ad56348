# An upgrade from 50514f07 moved two copies of a shard onto one machine

**Fixed** before any release had it. Found by a tester of the operator's tools.

**How it showed.** Three machines ran 3, 1 and 1 servers. One server of the first was upgraded, and within 20 s 11 of 32 shards had two copies on that machine. Killing it failed 72 of 200 reads.

**Cause.** Removing the relief of hot shards took four bytes out of the middle of gossip's metadata. The older servers then found no machine in an upgraded one's, and neither side could read the other's refused shards. No test ran servers of that commit beside newer ones.

**Fix.** The four bytes are written again, as zeros.

**Test.** `TestMetadataKeepsItsLayout`, with bytes that 50514f07 wrote.
