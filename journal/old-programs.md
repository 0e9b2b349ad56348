# What is kept for old programs

**Problem.** Servers and clients had branches that only served releases before spaces. One of them read the catalogue for every full page of an old client's listing.

**Servers refuse clients from before `a7246072` at the hello.** No field says which release a client is, so there were three ways to know one:

| refuse a hello that | lost because |
| --- | --- |
| lacks `paced_events` | The protocol's page had that as a choice. Every hand-written client would have had to learn acknowledgements, parts and packed entries. |
| has `upload_notes` and lacks `paced_events` | The `backup` of `0160ef0` sends neither, and would miss spaces again. |
| has `frame_checksums`, and neither `paced_events` nor `large_frames` | Chosen. Every released `backup` sends the first. A hand-written client needs one more flag at most. |

**Deleted from the clients, and put back:** the rule that a chained write in doubt goes to no server without chains. We thought that such a server can't run beside a later one. But while all restart together, some regions
are back before others have stopped, and a balancer reaches both. The outside reproducer then [counted an add twice](bugs/upgrade-counts-add-twice.md) again.

**Kept, and why.**

- The refusal of a backup by `423a2fdf` in a space with logs (`native/loglessbackup.go`). That release's clients are still served, and its backup would lose the logs.
- Two branches in each client for servers with no `max_chain`: a write is not marked as chained there, and a space's prefix is refused. Without the first, an add that is retried across the upgrade counts twice.
  They could go only if clients refused those servers, which is itself a branch in each. And servers refuse 0.2's clients, so neither side could then be upgraded first, and 0.2's disks would reach this release only with every application stopped, or by way of 0.4's clients.
  The tests that prove that those disks open whole also write them with today's client. So they stay, though they aren't needed for an upgrade from 0.4.
- The restore's check that servers close places, which `a7246072` doesn't do, and which `423a2fdf` shows only in its status. Without it a restore would show half of a place.
- What opens stored data: backups of formats 1 to 3, disks of format 5, shorter saved clocks, recoveries that earlier releases didn't record, and `--upgrade-trusts-disk`.
- What runs beside 0.4 during an upgrade: the refusal of logs, bounds and revocations until all servers know them, its way of placing copies, and the checks in a backup.

**Deleted from the protocol:** the rule against sending an absence's version as `known`, which served only 0.1. Listings still don't send one, since they read fewer objects at once when values may come whole.
