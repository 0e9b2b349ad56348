// Package reconfig changes the servers that keep a shard, while package register
// goes on reading and writing it.
//
// # The problem
//
// A read finds the last write because any two majorities of a shard's members
// overlap. That stops being true when the members change. Suppose that D is to
// replace C in {A, B, C}, and copies the shard. Then a write reaches A and C, and
// is acknowledged. If the shard now switched to {A, B, D}, a read from B and D
// would miss that write. Another copy doesn't help, for a write may always come
// just after it. Stopping the writes would, but any server may stall at any step,
// and the shard would stall with it.
//
// There are two more ways to go wrong. Two servers may each start a change, and
// leave two sets of members whose majorities never meet. And if C drops its copy
// as soon as it hears of the switch, then A and B may crash, forget the switch,
// and wait for a majority that is no longer there.
//
// # The handover
//
// So the members must agree on one successor. Every write must either be found by
// the copying, or learn that it must reach the new members too. And nothing may be
// dropped before the change is on a majority's disks.
//
// This is reconfiguration in the style of RAMBO: consensus chooses only who the
// members are, and reads and writes never wait for it. As in Raft's joint
// consensus, the shard passes through a joint view, in which an operation needs a
// majority of the old members and one of the new. One change is called a handover:
//
//  1. Warm (warm.go). A newcomer copies the shard in the background, without a
//     vote, like a Raft learner. It then consents durably to become a member.
//  2. Agree (agree.go). The newcomer proposes the successor configuration by
//     single-decree Paxos. The current members are the acceptors. The decision
//     makes the view joint.
//  3. Seal (source.go). An old member lists its tags only after it has synced the
//     joint view. A write that raced with the handover is therefore either in
//     the list, or was told of the successor and goes to the new members too.
//  4. Fill (fill.go). Each new member pulls what it lacks from a sealed majority
//     of the old members.
//  5. Install (fill.go). Once a majority of the new members is filled, the new
//     configuration stands alone. A removed member drops its copy when a majority
//     of the new members knows that durably, and its successor has caught up
//     (leave.go, successor.go).
//
// Nobody leads a handover after the decision. Each member repeats its own step
// until the view moves on (handover.go), so any minority may crash at any point.
//
// # Where to start
//
// state.go has the roles that a copy can have, and every change between them.
// shard.go lists the parts of a Shard, and message.go what they say to each other.
// The scenarios in internal/lab/sim/testdata show them at work. The other files
// each answer one question:
//
//	A member has died.                        standin.go
//	It was only slow, and is back.            reclaim.go
//	Three copies are to become five.          pair.go
//	May a copy without a seat go?             release.go, refresh.go
//	It may not, and its server is needed.     sift.go
//	Its disk may have gone back in time.      catchup.go
//	Its disk has lost part of the shard.      amnesia.go
//	A value can't be read.                    damage.go, loader.go, shrink.go
//	No member that is up can read it.         unreadable.go, tentative.go, poll.go, saved.go
//	A leaver's writes may yet be retried.     finallog.go
//	Deleted and expired objects take room.    tombstones.go, sweep.go
//	A restore must not reuse versions.        floor.go, leftovers.go
//	The shard has lost its majority.          orphan.go, overruled.go, and package rescue
//
// In the last case nothing here can go on, until an operator forces a new
// configuration. That sets the invariants aside.
//
// # Invariants
//
//   - One sequence. Configuration n+1 is chosen once, by a majority of configuration
//     n. Every view is therefore a fact, and a server adopts any newer view that
//     it hears of.
//   - A majority of each installed configuration is filled. Every write that was
//     acknowledged before the installation is on a majority of the new members,
//     and so every later quorum includes a copy of it.
//   - A promise, an acceptance, a consent and a seal are on disk before any
//     message depends on them.
//   - A server that a view names has a copy. It consented before it was
//     proposed, and it drops the copy only when no active configuration has it.
//     With amnesia, that copy is an orphan.
//   - A tombstone is dropped only when no older version of its object can come
//     back (tombstones.go).
//
// None of these depends on a clock or a timeout. The package does no I/O and has
// no goroutine: events come in through Shard's methods, one at a time, and
// effects go out through Host.
//
// # Pulls
//
// A pull compares digests of two copies, lists the tags where they differ, and fetches what is newer. Writes under way spoil most
// of a digest, so large copies first exchange only their recent changes (journal/large-shards.md). If those account for the
// difference, nothing more is listed, and a fill takes one or two round trips whatever the shard's size.
//
// Three copies become five, and five three, in one handover. The second newcomer joins empty, as a stand-in.
//
// # Shards with a home
//
// Such a shard has all its members in one region but one, the far copy. Quorums are still majorities, so calls end at home. Every
// relay sends its calls to a member there, and the far copy is asked only when the home has no quorum that answers.
//
// If the space survives a region, a write or an update has one more phase: its answer waits until members in two regions hold its
// tag, and for an update its proposal too. So does any other answer that would show such an exposed version. Each member
// remembers which are (journal/shown.md), so other reads stay at home. A removed copy is then kept until members in its own
// region, or in two, have pulled from a majority. So every acknowledged write is always in two regions, where a recovery finds
// it. Neither rule names the home (journal/far-copy.md).
//
// Otherwise the answer goes first, and the same phase measures the far copy's lag. A far copy that leaves a write unconfirmed for
// a second is asked to pull. A far copy that confirms no writes (journal/far-seat.md), for whatever reason, gets a stand-in on
// the word of one member at home. A new far copy is marked as a stand-in (reconfig/marks.go) until it has caught up, and its
// predecessor is kept (reconfig/release.go) until then.
//
// A far copy that answers but confirms no write is replaced after 10 s, or after 3 s if the space survives a region.
//
// The times before a replacement double while the seat's new holder is catching up. Under --survive region:
//
//   - Reads, listings, watches, snapshots and failed conditions show only what two regions hold, through retries, handovers and
//     space move. A drain waits until the data is in two regions without its server, so the last one outside the home can't
//     drain.
//   - A far copy that dies, restarts or is cut off holds writes up until another server outside the home has its seat. That fails
//     no write whose deadline is at least 0.7 s plus five round trips from the home to that server. Allow a second more if the
//     same server fails again within a minute, or only a sick or draining one can stand in.
//   - If none can, the writes under way may end as outcome unknown, and their objects can't be read or listed until there is a
//     far copy. From a second later, writes are not applied.
//   - Objects still expire at home during a cut. With transactions and five copies that needs all four members there. Otherwise
//     an object that falls due can't be read until the heal, since the far copy may hold its renewal.
//   - If all of a shard's servers at home restart together during a cut, it serves no reads until the heal, unless the space has
//     transactions. They can't know what the far copy holds.
//
// Not promised: A new far copy counts only once it has caught up. Until then the servers that had the seat keep their data and
// don't finish a drain, status clears no stopped server's disk, and recover asks for them. If the far copy's disk is lost, older
// writes are only at home until status shows every copy complete.
package reconfig
