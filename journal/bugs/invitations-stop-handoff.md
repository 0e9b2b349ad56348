# A draining last member's own invitations stopped its handoff

**Fixed.** Lost data. Found by a developer, while fixing [another bug](recover-still-starves-handoff.md).

**How it showed.** The last member of 256 shards was draining, with 200 MB on a link of 20 Mbit/s, and three new servers. Its handoff stopped for good after about 30 s. When it was killed, 698 of 2,000 objects were left.

**Cause.** Near the end of its notice a leaver looks for stand-ins, and did so even in shards that had no quorum. Each candidate in turn opened an empty copy. Then it waited for good to have its disk checked, or consented if its links to the lost members were still open.
A server with any copy but an orphan refused a handoff, so soon every server did.

**Fix.** A warm-up has no vote, and now becomes the orphan, as it does for a recovery (`mayKeepOrphan`). And no invitation is sent while the members that answer and can vote are no quorum (`canChoose`).
A server that had consented before the loss keeps no orphan, but [pulls the data](consent-refuses-last-copy.md).

**Cost.** A leaver that wrongly takes its shard for lost can end one warm-up, which then begins again. One that hears no other member finds itself no stand-in.

**Tests.** `TestAShardThatNeedsSalvageInvitesNoStandIn` and `TestAnInvitedServerKeepsAnOrphan` in the simulator, each with a planted bug.
