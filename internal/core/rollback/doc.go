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
package rollback
