// Package rollback detects a server whose disk has gone back in time or been copied.
//
// # The problem
//
// Quorum protocols assume that a server remembers what it has acknowledged. A disk
// that was restored from a snapshot breaks that assumption, and so does a second
// server started on a copy of a disk (a twin). Such a server can help a quorum to
// miss an acknowledged write, or accept two Paxos proposals for one ballot. Checksums
// don't help, because the old disk is a perfectly valid disk. The evidence has to be
// kept elsewhere.
//
// # The technique
//
// It is a monotonic counter that is replicated on the server's peers, as in ROTE's
// protection of enclaves against rollback.
//
//   - A disk counts its synced commits, and gives each start a number and a random
//     id. The latest starts are its [Lineage].
//   - A server stamps the count on everything that it sends. Each peer keeps the
//     highest that it has seen in its [Ledger], and saves that every few seconds.
//   - When two servers connect, each presents its lineage, and the other checks
//     that the lineage passes through its mark. A server that is refused sets its
//     disk aside, and joins again under a new id.
//   - A disk that has caught up from the members of its shards says in which start it
//     did. A server with no seat then drops a mark from before that start. Any other
//     still refuses the disk, which stays in use for as long as a shard can't spare it.
//   - A disk that a recovery has accepted as it is says so too. A server that the recovery has left out then drops its mark.
//
// The counter alone would not do, since an old disk counts up again after its
// restart. The lineage records where each start ended, so a loss stays visible. The
// random id tells apart two twins that have both reached the same start number.
//
// # Invariants
//
//  1. A count is stamped on a message only after those commits are durable. An
//     honest disk is therefore never refused, whenever it crashes.
//  2. A message that acknowledges a change carries a count that includes the change.
//     Whoever relied on the acknowledgement can detect its loss.
//  3. A ledger's mark for a peer never goes back while its owner runs.
//  4. A server accepts messages from one start of a peer at a time. Once it has
//     admitted a later start, it never again accepts an earlier one, or a twin of it.
//
// # What it does not do
//
// This package only compares histories. A rollback is caught only if the old disk
// meets a peer that saw it get further, and it must meet that peer before it votes.
// Package node arranges that after a restart (diskCheck), and package reconfig before
// a server takes on a new shard (afterDiskCheck). If every such peer is unreachable,
// the old disk cannot be told from an honest one. docs/conditions.md lists those cases.
//
// # When a restarted server votes
//
//   - A disk is proven if it has every commit that its witness saw. It votes once a quorum has checked it, and every other member
//     has too or is unreachable. So a process that is killed and started again needs only a majority. First it tries every
//     address in --join, and hears the views of every running server. A silent address adds 5 s, and a server that gossip lists
//     but that it can't reach adds 30 s.
//   - Any other disk, even an honest one after a reboot, votes in a shard only when it has caught up from every other member.
//     Members that are catching up too take part, so a whole cluster comes back by itself.
//   - Peers remember how far each disk had got. A disk, a twin or a resumed machine that one of them has seen further on is set
//     aside, as is a disk that has missed deletes whose tombstones are gone. If it has already caught up and voted, it usually
//     stays (journal/bugs/caught-up-disk-refused-late.md) until its shards can spare it.
//   - A server takes on a shard only after a majority of that shard has checked its disk. For a new space's first members, the
//     shard with the list of spaces does that.
//
// If a server that had announced a restart comes back empty, peers stop waiting for its old id: at once if it has the same
// address, and otherwise 10 s after the announcement.
//
// theseus forget needs an administrator's token. It is refused while a named server runs, or another that holds shards is down and
// not named. Repeat it if another server reboots before the destroyed one has been replaced. While a home is dark, it ends the
// waits in every space in which the home's servers have no seat.
package rollback
