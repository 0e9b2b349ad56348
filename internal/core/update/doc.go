// Package update runs read-modify-writes on the objects of one shard: conditional writes,
// adds, and changes of expiry. It is built on package register, through the interface Register.
//
// # Technique
//
// Updates need consensus, and plain reads and writes must not pay for it. So the two kinds
// meet only in the order of tags, as in Gryff. An update's tag is the tag of the version that it
// read, with RMW raised by one. No plain write's tag can lie between the two, because a plain
// write's RMW is zero.
//
// That leaves updates to agree among themselves. Each object has its own instance of CASPaxos,
// run by the shard's members, with no log and no lease. Its proposer is called the sequencer.
//
// # A compare-and-swap, step by step
//
//  1. Member.Update (submit.go). The member that is given the update forwards it to the
//     object's sequencer, which is whichever member last prepared a ballot. If there is none,
//     or it is silent, the member prepares a ballot itself.
//  2. sequencer.read (sequencer.go). The sequencer reads the object as any reader would, so
//     that the update follows every plain write that ended before it began.
//  3. sequencer.propose. The sequencer compares and swaps (Update.apply), for all the waiting
//     updates in order. It proposes the resulting state: the new version, and the outcomes of
//     recent updates. It doesn't wait for one proposal before it makes the next.
//  4. object.accept (acceptor.go). Each member syncs the proposal, and tells the others. A member
//     that sees a quorum accept it stores the new version in its register.
//  5. sequencer.reply. The sequencer answers once a quorum holds that version, so that plain
//     reads find it without knowing of any of this.
//
// # Invariants
//
//   - Only a chosen version is ever stored under the object's name.
//   - The chosen states of an object form one sequence, even across plain writes. Each state
//     records the outcomes of the updates before it (outcomes.go). An update that is sent again
//     is therefore answered, and not applied again.
//   - An update is read for before it is proposed. A proposal that a later sequencer has to
//     adopt is therefore never based on a stale version.
//
// after.go keeps a client's chain of updates in order. lost.go is about a proposal that no member can read any more.
//
// # Sequenced places
//
// In a space with transactions, all the names of a place share one instance, and every write goes through its sequencer.
// Ballots, outcomes and takeovers are as above. These differ:
//
//   - Nobody else writes the place, so the sequencer reads a name once in its ballot (cache.go).
//   - An update is a list of steps (transaction.go, steps.go). The versions that it makes are a commit, and share a rising revision.
//   - A proposal has every commit after its base. The base rises once a quorum has stored those (ledger.go).
//   - An answer travels with its proposal, and counts as soon as that is chosen (place.go). That is one round trip.
//   - So a commit may be only in the proposal, and no read of the register alone can be shown. Member.Snapshot
//     also waits for the proposals that a quorum has (snapshot.go). Member.Replay gives the commits that follow (replay.go).
//
// dating.go has the sequencer put off its vote for a proposal that depends on its own clock.
// log.go has the steps on a log, and package logs the records that they write.
//
// spec/ledger.pml and spec/retire.pml model that, and journal/transactions.md has the reasons.
//
// spec/update.pml and spec/outcomes.pml model the rest, and journal/read-modify-write.md has the reasons.
//
// # Fairness, and the cost of expiry
//
//   - No region starves: once a member's conditional put has lost, the others win at most four times (six with five copies)
//     before they wait for that member's next, for a second at most. The order of turns outlives the sequencer, and is kept for
//     ten seconds after the last update. Nearer regions still win more often, and a region with no copy shares the turns of the
//     member that it uses.
//
// A busy server may put off storing an expiry that nobody reads, lists or watches for ten seconds, unless a member is nearly
// full. In a sequenced place:
//
//   - Every write there is an update, and needs what updates need of the time. So can a read in the ten seconds after a write, if
//     its server has restarted or missed that write.
//   - Each expiry is a write too. Just after thousands of objects fall due, a listing or a snapshot of them can take seconds, or
//     time out. A busy server may store an expiry that nobody watches or reads a minute late, or later still while a member is
//     short of CPU. On such servers a mass expiry can still fail other calls if a shard is short of room, or perhaps if all the
//     places are watched.
//
// Each copy records whether it may have missed a transaction, so that a recovery can prove its places whole (journal/whole-places.md).
package update
