// Package reconfig moves one shard from one configuration to the next, while
// package register goes on reading and writing it.
//
// # Technique
//
// This is reconfiguration of an atomic register in the style of RAMBO. Consensus
// chooses only who the members are; reads and writes never wait for it. As in
// Raft's joint consensus, the shard passes through a joint view in which every
// operation needs a majority of the old members and a majority of the new.
// One such change is called a handover, and has five steps:
//
//  1. Warm (warm.go). A newcomer copies the shard in the background, without a
//     vote, like a Raft learner. It then consents durably to become a member.
//  2. Agree (agree.go). The newcomer proposes the successor configuration by
//     single-decree Paxos. The current members are the acceptors. The decision
//     makes the view joint.
//  3. Seal (pull.go). An old member lists its tags only after it has synced the
//     joint view. A write that raced with the handover is therefore either in
//     the list, or was told of the successor and goes to the new members too.
//  4. Fill (handover.go). Each new member pulls what it lacks from a sealed
//     majority of the old members.
//  5. Install (handover.go). Once a majority of the new members is filled, the
//     new configuration stands alone. A removed member drops its copy when a
//     majority of the new members knows that durably, and its successor has
//     caught up (successor.go).
//
// Nobody leads a handover after the decision. Each member repeats its own step
// until the view moves on, so any minority may crash at any point.
//
// When a member dies, another server takes its seat, which is its place in the
// configuration. That stand-in skips the warm-up and the fill, and copies the shard
// afterwards (standin.go). A member that was voted out by mistake
// takes the seat back (reclaim.go).
//
// A value that no member can read holds up no handover for long (unreadable.go), and the version
// that it displaces comes back if its write turns out never to have finished (tentative.go).
//
// A member whose disk may have forgotten something of the shard never votes again, and
// has itself removed (amnesia.go).
//
// Tombstone GC (tombstones.go) and the sweep of expired objects (sweep.go) are here too,
// because they work on a whole shard.
//
// A shard that has lost its majority cannot do any of this. Package rescue keeps its
// surviving copies as orphans (orphan.go) until an operator forces a new configuration,
// which sets the invariants below aside.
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
package reconfig
