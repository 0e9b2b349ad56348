# A dead newcomer was seated after `status` had said that another server could be lost

**Fixed.** Failed calls. Found by an outside tester.

**How it showed.** A newcomer died while it took seats. It was voted out, `status` allowed another loss, and a second server died. Up to 11 shards of 256 then had no majority.

**Cause.** Some members had accepted its proposals, and finished them 2 to 4 s later, which gave it live servers' seats. They would have done so at once only if they already watched it and were first in turn.
`status` and a restart's check looked only at views.

**Fix.** An accepted proposal is a configuration that may come. Its members are watched. Each acceptor finishes it once the newcomer is silent, a heartbeat later for each member ahead of it in turn.
`status`, `/readyz?whole` and a restart's check count it (`node/prospects.go`).

A server that has not accepted it can't see it. We thought of listing such shards in heartbeats, but that would be kilobytes in each. The acceptor's heartbeats already accuse the newcomer,
so an accusation that no known view explains is taken for such a proposal, in any of the accuser's shards.

**Cost.** For a moment after a death, `status` can count more shards as exposed than are.

**Limit.** As with any death, `status` knows nothing until the heartbeats have been missed, and a server that shares no shard with the accuser learns of it only by gossip.

**Tests.** `TestStandInsLeaveNoProposalOfADeadNewcomer` and `TestStandInsAreAwaitedForADeadNewcomersProposal` in the simulator, each with a planted bug. No message changed, so no model did.
