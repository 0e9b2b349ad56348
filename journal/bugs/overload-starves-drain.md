# In an overload, servers that had their full notice took acknowledged objects with them

**Fixed.** Lost data. Found by a tester of overloads.

**How it showed.** One server of each region was reclaimed, with 30 s of notice and a replacement, at three times capacity. Calm, those drains take 14 s. Shards lost their majorities in three runs of three, and after `recover` in one, 1,022 of 52,000 objects were gone.

**Cause.** A deadline only raised the rate that copying was allowed. Clients' calls still filled every turn at both ends, so that rate was never reached. Stand-ins can't save a shard whose members all leave.

**Fix.** A leaver says in its heartbeats when its kill would cost a shard its majority. A saturated server that is copying then throttles calls to its shards, and asks their other members to (`node/arrears.go`). The shards with most members leaving are copied first. [The design](../late-copies.md#a-late-drain) has the options.

**Cost.** Nearly all calls to those shards are refused meanwhile, for the notice at most. Heartbeats have two more fields. An older server ignores them, and throttles nothing.

**Tests.** `TestALateDrainThatWouldCostAMajorityComesBeforeClients`, `TestAStuckDrainStopsNoClients`, `TestALateRepairHalvesOnlyAnOverload`, `TestTheShardsWithMostMembersLeavingAreCopiedFirst`.
