# Making the code readable

**The problem.** At 4d7cf3e six layers lay in 27 sibling folders, with the test rigs among the product. `Node` had 63 fields and 113 methods.
Standard ideas went by private names, so that a search for fsync, bootstrap or anti-entropy found nothing.

**What was done.** The design was kept, and only rearranged. The folders now show the layers (540a564), and `Node` was split into parts that own
their state (ffa4c8b). After both, seeds 1 to 400 replayed exactly as at 4d7cf3e, apart from one renamed word.
The glossary at 417efe0 lists the renamed words.

## A first reading

The test was whether a reader who knows Raft and Paxos, and had not seen Theseus, could explain it from `internal/` alone. One reader tried at 04f77c7,
and wrote this before opening any document. The reader had the list of files, and read about 35 of them. The account rests on their comments as much as on their code.

**A write.** `native` checks the request and `server.Do` posts it to the engine. The router gives it an id and a range of tag
times, and picks a member as coordinator. The coordinator guesses a tag from the clock, and offers tag and value to its nearest
peer. The peer's vote makes a majority, so the peer stores the value, and answers after `store` has synced the Pebble batch. The
coordinator then syncs the value too. The client is answered once a majority holds that tag or a higher one.

**A retry.** If the coordinator dies, the router (or the client) waits until the range has passed, and sends the same id with a
later range to another member. That member runs phase 1 of Paxos: the members promise durably to ignore the earlier attempts, and
report their votes. It adopts a tag that may have been read, and otherwise takes a new one.

**An add.** Any member forwards the add to the object's sequencer, which is a CASPaxos proposer. The sequencer reads the object,
applies a batch, and proposes the new version together with the results of recent updates, by id. The acceptors sync both as one
internal object. An add that is sent again finds its id there and gets the recorded answer. One that is older than the records is refused.

**A dead server.** After 800 ms without a heartbeat, a majority of a shard's members agree that it is silent, and one invites a
stand-in. The stand-in proposes the next configuration by Paxos. The shard passes through a joint view, in which the survivors
pull from each other, and the stand-in votes at once. It copies the data afterwards. Without a stand-in, gossip gives the server up, and
the placement plan has a newcomer copy first and vote later.

**Against [the architecture page](../docs/architecture.md).** Nothing in the account was contradicted. It left out that a refused guess takes a second tag, that a
retry may end without a version, and that the sequencer answers only once a quorum holds the result. It did not follow messages through `mesh`.
The page was itself out of date at two points of its safety argument. It said that a value is only ever stored under one tag, and that a write makes one offer.
Neither has been so since writes could be retried. Both are corrected, and the page now walks through a retry and through routing.

| the reader stumbled on | what was done |
| --- | --- |
| "Proposal" in `register` meant both a write's tag and a CASPaxos state, and `proposal.go` was about only the second. `Accept` and `Accepted` belong to different protocols | The first is now `TagProposal`. `register/doc.go` sets the two protocols side by side |
| Nothing marked the lines where a write becomes durable, where it is acknowledged, or where an add is kept from repeating | Comments on `commitQueued`, `advanceWrite` and `decide` |
| "Lease" suggests a leader's. `node` said "lease" where `register` said "range" | `Attempt` defines it |
| "Seat", "the durable bit", "the floor" and "rested" were used before, or without, being defined | Defined or replaced |
| Stale comments: `Tag.Boot` as "the coordinating process", `api.Retry` as only for puts and deletes, and "mandate", "patience" and "chain" | Corrected |
| Comments that needed the mechanism to be known already: `settled`, `overtake`, `reach`, `Void` | Rewritten |
| There are two ways to replace a dead server, and neither `mover` nor `node/doc.go` said which comes first | Both do |
| "Floor", "verdict", "probe" and "place" each have a second meaning | Not renamed. The glossary lists them |
| `Tag` is also the type of a ballot and of an update's id | Not changed. Its comment says so |
| `advanceInquiry` decides among nine cases in one `switch`, and was the hardest function to follow. `sequencer.go` holds both phases of Paxos, and `outcomes.go` holds the end of the first | Not changed, but for comments |

The metric label `door`, the disk key `charter`, the wire message `Chain` and the flag `-patience` of `test/outside` keep their old names, for compatibility.
