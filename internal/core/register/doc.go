// Package register keeps one copy of one shard's objects, and reads and writes
// them atomically together with the other copies.
//
// # Technique
//
// Each object is a multi-writer atomic register, as in ABD (Attiya, Bar-Noy and Dolev). There
// is no leader and no log: any member of the shard can coordinate any operation. Every version has
// a unique tag, and a copy keeps the version with the highest tag. A copy "holds" a tag once the
// value is on its disk (fsync). An operation has ABD's two phases:
//
//  1. The query (query.go) learns the highest tag that a quorum holds. Quorums
//     intersect, so it finds every write that finished before the operation began.
//  2. The propagation (propagate.go) waits until a quorum holds the operation's tag
//     or a higher one, so that every later query finds it.
//
// A read takes the tag that its query found, and a write takes a higher one. Three things
// differ from the paper:
//
//   - Every message says what its sender holds (peer.go), and counts in the propagation of every
//     open operation. So a read's answers are nearly always its second phase too.
//   - A write guesses its tag from the clock, and sends its value with the query (offer.go).
//   - The members change. As in RAMBO, a query may gain a configuration but never loses one.
//
// The code is driven by events. Replica.Receive notes what a message shows, and then
// Replica.advance (operation.go) takes each open operation of that object as far as it can go.
//
// # A write
//
// This is a plain write: a put or a delete with no condition. P coordinates, Q is its nearest
// member, and R is the third.
//
//  1. P: Write (write.go) starts an operation. guess (offer.go) picks a tag from the clock,
//     and sends Q an Offer with the tag and the value. Nobody stores a write until a quorum has
//     voted for its tag. A vote is an entry in the member's log (package votelog), and P casts the first.
//  2. Q: consider votes too. Q holds nothing higher, and P and Q are a quorum, so the query is
//     complete and the tag is valid. accept stores the value. After the sync, Q answers with an Accept
//     and sends the value on to R. With five copies Q would pass the offer on, for a third vote.
//  3. P: accepted stores the value, now that P knows the tag to be valid. After that sync
//     a quorum holds the tag, and advanceWrite calls Write's callback, which answers the client.
//
// If Q holds a higher tag, it refuses. Nobody has stored the guess then, so P takes a second tag
// above Q's (proposeAbove), and offers that. The type writeState names every step.
//
// # A retried write
//
// A value that is stored under two tags could appear, be overwritten and appear again. So the
// attempts at one write must agree on its tag, much as the ballots of single-decree Paxos agree
// on a value. The votes above are phase 2 of that agreement, and a retry adds phase 1.
//
//  1. P falls silent. The client, or the server that relays for it, gives R another Attempt
//     (attempt.go). That has the same id, and a later range of times for its tags.
//  2. R: inquire (inquiry.go) sends every member a Query that names the write.
//  3. Each member: answerInquiry promises on disk to cast no more votes for the earlier
//     attempts, which are then "cut off". It reports the votes that it has cast for them.
//  4. R: advanceInquiry judges a majority's reports. If they show no vote, nothing was stored, and R
//     takes a new tag. If they show a tag that is valid, R adopts it. If they show a guess below some
//     other write's tag, R takes a new tag once it has made sure that no read can return the guess.
//  5. R: proposeValid offers that tag, and the write goes on as above.
//
// Step 4 relies on one more rule (confirm.go). A read returns a version only once a majority has
// "seen" that very version, and not merely holds a higher one. If too many members are silent or
// have forgotten their votes, the retry stores nothing, and the write may end as unknown.
//
// # A compare-and-swap
//
// That needs consensus on every version, and is in package update, whose doc.go has the steps.
// This package sees only the result. A member reads the object, and the members agree on its successor
// by Paxos. Each then stores the successor with KeepChosen, under the tag that was read with
// its last field, RMW, raised by one. No plain write's tag lies between the two, so reads and
// writes need know nothing of it. layers.go has all that a copy offers to such packages.
//
// # Invariants
//
//   - A tag has one value, on every copy and for ever.
//   - What a copy holds never goes down, except that a tombstone may be collected
//     (horizon.go), and a damaged version that no operation has counted on may be retracted
//     (retract.go). No message claims that its sender holds more than is on its disk.
//   - A write's tag is stored only if it is valid: above every write that finished before that
//     write began. A quorum has voted for it by then.
//   - An operation returns a tag only once a quorum holds that tag or a higher one.
//   - A write is read under one tag at most, and it returns no other. It takes a second
//     tag only if the first was never stored, or was never read and never can be.
//
// None of these depends on a clock, a timeout or a failure detector, which decide only how
// fast things go. The package does no I/O and has no goroutine: events come in through
// Replica's methods, one at a time, and effects go out through Host.
//
// # Reading order
//
//	ABD itself      query.go, propagate.go, read.go, write.go, peer.go
//	one round trip  offer.go
//	retries         attempt.go, inquiry.go, confirm.go
//	chains          chain.go
//	times to live   dating.go
//	bookkeeping     replica.go, object.go, operation.go, index.go
//	only for speed  batch.go, hedge.go, fanout.go (journal/mechanisms.md)
//	seldom run      horizon.go (collected tombstones), damage.go and retract.go (unreadable values)
//
// # Tag ranges
//
// Each attempt at a write has a tag range: the times that its tags may use, later than those of the attempt before. A retry costs
// two round trips and a sync.
//
// A retry can't begin until the range before it has ended, so a first range lasts only about as long as it takes to notice a
// silent server. A relay gives its own attempt part of the client's range. If the rest is too short for a retry, it hands the
// write back and says where its part ended, and the client retries from there.
//
// After ten seconds a write can't be retried, only flushed, which its client does before an update of the object. Unless a read
// finds that write or a later one, every member promises to cast no more votes for it, and has a quorum hold its latest version.
//
// A retry needs a majority of the servers that held the object when the write began, and their memory of the last ten
// seconds. That is in the vote file, which outlives a process but not a reboot. A server that starts without it can't vouch for
// writes that began before, or within about 4 s after. If a majority is dead or has forgotten, or a clock is wrong by seconds, a
// write that was under way may be impossible to trace. It then succeeds with an empty version if a later write overwrites it
// while it waits, and otherwise ends as unknown. No condition accepts an empty version.
//
// # Chains
//
// A client needn't wait for one write of an object before it sends the next. The second names the first, and the servers keep the
// order of such a chain.
//
//   - Puts. The relay sends the follower to its predecessor's coordinator, and retries neither. The coordinator picks a time: the
//     first put's tags stay below it, and the follower's begin there. When the client retries them, only the last may take a new
//     tag, in a range that is later than all the others'. One that has no tag to adopt succeeds with its follower, as if that had
//     overwritten it at once.
//   - Updates. The sequencer applies a follower only if its predecessor is on record as applied. An owner's swap also requires
//     the version that its predecessor made, so a new owner fails the whole chain.
//
// A follower that can't be placed, or whose relay is overloaded, is refused, and waits for its turn in the client. The journal
// (journal/chains.md) has the reasons.
package register
