# What is kept for old programs

**Problem.** Servers and clients had branches that only served releases before spaces. One of them read the catalogue for every full page of an old client's listing.

**Servers refuse clients from before `a7246072` at the hello.** No field says which release a client is, so there were three ways to know one:

| refuse a hello that | lost because |
| --- | --- |
| lacks `paced_events` | The protocol's page had that as a choice. Every hand-written client would have had to learn acknowledgements, parts and packed entries. |
| has `upload_notes` and lacks `paced_events` | The `backup` of `0160ef0` sends neither, and would miss spaces again. |
| has `frame_checksums`, and neither `paced_events` nor `large_frames` | Chosen. Every released `backup` sends the first. A hand-written client needs one more flag at most. |

**Deleted from the clients:** the rule that a chained write in doubt goes to no server without chains. Such a server can't run beside a later one, nor open its disk.

**Kept, and why.**

- The refusal of a backup by `423a2fdf` in a space with logs (`native/loglessbackup.go`). That release's clients are still served, and its backup would lose the logs.
- Two branches in each client for servers with no `max_chain`: a write is not marked as chained there, and a space's prefix is refused. Without the first, an add that is retried across the upgrade counts twice.
  They could go only if clients refused those servers. But the tests that prove that the disks of `c008a149` open whole write them with today's client, under load and faults. Both can go once those tests have another writer.
- The restore's check that servers close places, which `a7246072` doesn't do.
