// Package core has no code. The packages under it are the protocol, which does no I/O, and this is their vocabulary.
// docs/glossary.md has the words that users meet. Other words mean what they do in the field.
//
// # Objects and operations
//
//   - space: a named set of shards, with names of its own. The catalogue lists the spaces, and a qualified name includes its
//     space.
//   - home: the region that has all of a shard's copies but one, the far copy. A client of another region is a visitor. A zone is
//     the servers of a region that may fail together.
//   - founder: a first member of a shard. A new space's founders give a pledge not to leave before they know whether it was made.
//   - copy: one server's state for one shard. A copy holds a tag once it has synced that tag's value, or a later one.
//   - tag: the timestamp that orders an object's writes, as in ABD. Clients see it as a version.
//   - list: the regions over which a space without a home spreads its copies.
//   - holder: the member of a shard to which a region's clients are sent.
//   - offer: a write's query, with its value and a guessed tag attached.
//   - span: the configurations in each of which a query must hear a majority.
//   - tag range: the times that one attempt at a write may use in its tags.
//   - chain: one client's writes of one object that are under way together. Each follower names the write before it.
//   - inquiry: a retry's first phase. Members report their votes for the earlier attempts, and promise to cast no more (the
//     cutoff).
//   - sequencer: the member that orders an object's updates, or all the writes of a place with transactions. It holds no lease.
//   - revision: the number that orders a place's transactions. A place in a space with transactions is sequenced.
//   - log: for users, numbered entries in a sequenced place, which followers get in order. Its head says which are kept, and has
//     its retention. A disk's log is another thing.
//   - outcome: an update's completion record, as in RIFL.
//   - sweep: one round in which a shard deletes all its objects that are due.
//   - horizon: what a copy keeps in place of the tombstones that it has dropped, so that no deleted value comes back.
//   - floor: the time in a horizon under which a copy dates no new version. Its fence is the configuration before which messages
//     are ignored.
//   - in doubt: of a write or a delete, such that nobody can tell whether it took effect.
//
// # Reconfiguration
//
//   - configuration: a numbered set of servers, the members, that keep a shard's copies. A seat is one server's membership of one
//     shard.
//   - view: a shard's active configurations: one, or an old and a new one (joint). A quorum is a majority of each.
//   - newcomer, leaver: the servers that a handover adds and removes. One that takes another's seat is its successor, and the
//     other its predecessor.
//   - role: what a copy is to its shard, such as a candidate, a member or an orphan. state.go (reconfig/state.go) has them all.
//   - muted: of a copy, silent from a start until its disk has been checked.
//   - era: the time for which a copy keeps one view, unless it is dropped or orphaned first. Whatever is under way ends with it.
//   - final log: a leaver's recent votes, which it sends to the members for the sake of retries.
//   - handover: one reconfiguration of one shard. Its steps are warm, agree, seal, fill and install.
//   - config range: the configurations that one copy belongs to. Its answers count in no other.
//   - group: neighbouring shards that are kept on the same servers, like Ceph's placement group. A server's width is the number
//     of such replica sets that it is in.
//   - convicted: of a member, unheard by a majority of its configuration for 800 ms.
//   - stand-in: a member that took a convicted one's seat with an empty copy, or with only what it had warmed so far. It votes at
//     once, and backfills the data afterwards.
//   - exposed: of a shard, unable to lose another server. A degraded shard is only short of a complete copy.
//
// # Servers and damage
//
//   - cluster clock: the time on which the servers agree, and by which objects expire. A server's is confirmed, or else
//     unconfirmed, which messages call "the time is in doubt". Its lead is how far it is ahead of the machines' clocks.
//   - node: a server's protocol logic, which has no I/O, clock or goroutine.
//   - standby: a second connection that a client opens when a ping is late. The client moves to it if it is answered first.
//   - impaired: of a server, slow to reach most of its peers, or hearing none. It sends its clients elsewhere.
//   - amnesia: the state of a server whose disk may have lost some of one shard. It has no vote there.
//   - retraction: a copy's giving up a damaged version that never reached a majority.
//   - tentative: of a tag that a copy took without its value. The copy goes back from it if a poll of the old members shows that
//     its write never finished.
//   - witness: a count of a disk's commits, in memory that outlives the process but not a reboot. A disk that matches it is
//     proven. Any other catches up from every member before it votes.
//   - excuse: word from forget or recover that a copy may catch up without some member.
//   - orphan: a copy without a vote. A draining server has left it behind because its shard had no majority, or it is what a
//     newcomer had copied when it gave up.
//   - sift: to make an orphan give up every version that the members lack, so that its server can take a seat.
//   - keeper: a server that has an orphan, or another copy that no view names, of a shard without a majority.
//   - heir: a member of the configuration with which recover restarts a shard. The first heir takes in all the other copies, and
//     the rest are then levelled with it.
//   - pieced: of an orphan, merged from partial copies, so that it is not as any one copy ever was.
//   - overruled: said of a copy that a recovery has left out. What only it has is saved under lost+found/.
//   - late merge: the last resort of a draining server that finds no keeper. A copy with a vote takes in what a late message
//     could have brought it.
//   - rival recoveries: two recoveries of a space, neither of which knew of the other. Their servers take no link with each
//     other.
//   - salvage: merging copies without a quorum, for an orphan or for recover.
package core
