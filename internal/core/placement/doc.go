// Package placement decides which servers should hold which shards.
//
// There is no placement service. Every server computes the same plan from the
// gossiped views and membership, and carries out the moves that fall to it,
// which are nearly always those that end at itself.
// The plan is a pure function with no memory: it compares the placement that
// exists with the rules below, and lists the next steps. It is therefore
// self-stabilising. A move that fails or is overtaken is simply planned again.
//
// The rules, most urgent first:
//
//  1. Re-replication. Every shard has Replicas members that are up (plan.go, resize.go).
//  2. Drains. A server that is leaving holds nothing (heir.go), nor does one that stays sick (sick.go).
//     Then a dead server's replacement takes the seats of its stand-ins, if they can wait for it (standin.go).
//  3. Spread. A shard's members are in as many regions as possible, of its space's list if it has one (listed.go),
//     or else all but one are in its space's home (home.go). No zone has so many that the shard depends on it (zone.go),
//     and no machine has two (machine.go).
//  4. Balance. The servers of a region hold about as much as each other, of each space (balance.go) and in all (total.go).
//     In a large region that goes on while some of its servers change (astir.go).
//     A server that is short of room holds less (room.go), and so does one with a hot shard (hotspot.go).
//  5. Narrowing. Servers share their shards with few others (narrow.go).
//
// The last rule is copyset replication (Cidon et al., 2013). Servers that die
// together stop a shard only if they are a majority of its replica set, so the
// fewer distinct sets there are, the rarer that is. Here the sets are not assigned.
// They result from one preference, which every choice of a server follows: put a
// shard with the servers that its other members already share shards with
// (overlap.go). A replacement thus inherits its predecessor's seats.
//
// With five copies, the preference also shares out the seats that are alone in
// their region, since those do twice the coordinating (sole.go).
//
// Copying is expensive, and most absences are short, so each rule waits a while
// before it acts on a change (hold.go).
//
// Invariants:
//   - No plan bears on safety. Each move is agreed by the shard's own members, so
//     servers whose plans disagree waste a copy at worst.
//   - A plan has at most one move for each shard, and none for a shard that is in a
//     handover or has no majority up. A server that is cut off therefore plans nothing.
//   - Only a live server is given a shard, and never one that it has long refused (refused.go).
//   - A move's destination never depends on what only some servers can know, such
//     as the region of a server that died before they started. Otherwise two
//     servers could each wait for ever for the other to make the move.
//   - While no server changes, the plans come to an end. Each move brings a shard
//     closer to one of the first four rules, or keeps them and raises the overlap.
//     Moves change a server's room, so a lack of room only bars them, until the server is all but full (room.go).
//
// A space's list of regions is in the catalogue, or for the default space beside the number of copies, so no plan depends on a measurement.
package placement
