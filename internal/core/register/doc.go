// Package register keeps one copy of one shard's objects, and reads and writes
// them atomically together with the other copies.
//
// # Technique
//
// Each object is a multi-writer atomic register, as in ABD. There is no leader and no
// log: any member of the shard can coordinate any operation. Every version has a unique
// tag, and a copy keeps the version with the highest tag. A copy holds a tag only once the
// value is on its disk (fsync). An operation has two phases:
//
//  1. The query (query.go) learns the highest tag that a quorum holds. Quorums
//     intersect, so it finds every write that finished before the operation began.
//  2. The propagation (propagate.go) waits until a quorum holds the operation's tag
//     or a higher one, so that every later query finds it.
//
// A read takes the tag that its query found, and a write takes a higher one. Both phases
// usually fit in one round trip. A read mostly finds a tag that the quorum holds already.
// A write guesses its tag from the clock, and sends its value with the query (offer.go).
//
// # How a write is acknowledged
//
// With three copies, the coordinator offers the guessed tag and the value to its nearest
// peer. If neither holds anything higher, the two have completed the query. The peer syncs
// the value and says so, the coordinator syncs it too, and that completes the propagation.
// If the peer holds a higher tag, it refuses, and the write takes a second tag above that
// one. writeState in write.go names every step.
//
// # How a write is retried
//
// A value that is stored under two tags could appear, be overwritten and appear again.
// So the attempts at one write (attempt.go) must agree on its tag, and they do so much as
// the ballots of single-decree Paxos agree on a value. A tag is stored only after a quorum
// has voted for it, and each member logs its votes (package votelog). A retry first has the
// members cut the earlier attempts off, and learns their latest tag (inquiry.go).
//
// # How an add is applied once
//
// An add, like any read-modify-write (an "update"), needs consensus on every version.
// Each object runs its own CASPaxos for that (update.go). The agreed state includes the
// results of recent updates by id, so an update that is sent again is only answered.
// An object expires by a delete that is ordered with its updates (expiry.go, sweep.go).
//
// # Two kinds of voting
//
// Plain writes and updates both collect votes, but they share no messages and no state:
//
//	             a plain write             an update
//	agrees on    the tag of one write      the object's next state
//	proposer     the attempt's coordinator the object's sequencer
//	ballot       Attempt.Until             a Tag (ballotOf)
//	phase 1      inquiry, in a retry only  Prepare, Promise
//	phase 2      Offer, Accept or Refuse   Propose, Accepted
//	votes are    in memory (package votelog)    on disk (acceptor.go)
//
// # Invariants
//
//   - A tag has one value, on every copy and for ever.
//   - What a copy holds never goes down, except that a tombstone may be collected
//     (horizon.go), and a damaged version that no operation has counted on may be retracted
//     (retract.go). No message claims that its sender holds more than is on its disk.
//   - A tag is stored only if it is valid: above every write that finished before its own
//     write began. A quorum has voted for it by then.
//   - An operation returns a tag only once a quorum holds that tag or a higher one.
//   - A read returns a write's version only once a majority has seen it (confirm.go).
//   - A write is read under one tag at most, and it returns no other. It takes a second
//     tag only if the first was never stored, or was never read and never can be.
//
// None of these depends on a clock, a timeout or a failure detector, which decide only how
// fast things go. The package does no I/O and has no goroutine: events come in through
// Replica's methods, one at a time, and effects go out through Host.
package register
