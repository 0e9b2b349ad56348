# One shard that is out of reach blocks the drains of healthy servers

**Open.** Crash or hang. Found by a tester of the fixes.

**How it shows.** Of nine servers, two members of a shard lose TCP to all but its third member, while gossip keeps them live. That third is drained, which rightly can't end.
The drain of an unrelated server then hangs too, until the cut ends: 4 runs of 4 on real servers. No answer is wrong. It also hung before `33069f06`, for a reason that wasn't traced.

**Cause.** One shard out of reach makes a whole server [stranded](bug-core-half-cut-newcomer-blocks-drain.md) (`core/node/reach.go`), and placement then gives it no shard at all.
The plan offers that shard to each server in turn, so in the end no move has a destination.

**To try.** Let a stranded server take drains and repairs as a last resort, and let a move that can't reach its shard give up its turn. Nothing has been tried yet.

**Test.** `TestOneShardOutOfReachStopsNoOtherDrain`, which is expected to fail.
