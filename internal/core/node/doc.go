// Package node is one server's whole protocol, written as a deterministic state
// machine. Events come in through Node's methods, one at a time, and effects go
// out through Host. The package does no I/O and has no clock or goroutine, so the
// same code runs on real sockets and disks (package server) and in the simulator.
// Node's own methods are those events. [Status] has all that only reports, and [Operator] an operator's commands.
//
// The quorum protocols of one shard are in packages register, reconfig and rescue. This
// package decides where and when to run them. Node only wires these parts
// together, and each part owns its state:
//
//	env          what every part shares: identity, host, randomness, ticker, membership and shardTable
//	scheduler    timers, and callbacks that wait for an fsync
//	ticker       when the periodic work runs
//	jumpDetector notices jumps of the cluster clock, which must not count as time that has passed
//	membership   which servers are up, according to gossip
//	deathLog     how often servers die, for the estimate of risk that status shows
//	shardTable   every shard's view, and this server's copies
//	router       sends a client's operation to a member of its shard, and hedges or retries it
//	retrier      one write's attempts, kept in order so that the write takes effect once
//	admitter     backpressure on clients and on other servers' routers
//	coordinator  runs an operation on this server's copy
//	indexing     merges a quorum's names and tags under a prefix, for a watch of a place
//	directory    gossips every shard's newest view to every server
//	bootstrap    agrees on a new cluster's first configuration
//	diskCheck    keeps a disk that was rolled back from voting
//	amnesia      tells the others of seats that this server's damaged disk has cost their vote
//	timeBound    lets a restarted server know which of its votes it may have forgotten
//	replication  keeps the number of copies, which an operator may change
//	mover        carries out the planned moves that end at this server
//	heartbeats   finds silent members of this server's shards within a second
//	failover     invites stand-ins to take those members' seats
//	backfill     copies the shards in which this server stands in, or takes its seats back
//	antiEntropy  brings lagging copies up to date
//	lags         finds copies that have missed many writes, and tells every server
//	expirer      deletes the objects whose time to live is over
//	deadlines    tells the scheduler of background work how urgent the copying is
//	arrears      throttles clients while a drain or a repair is behind its deadline
//
// A client's operation goes from Node.Do through admitter, router and coordinator to
// package register. A dead server is noticed by heartbeats, replaced by failover and
// copied by backfill. If no stand-in is found, membership and mover replace it instead.
//
// Invariants:
//   - Of these parts, only bootstrap, diskCheck, timeBound, retrier, indexing and the router's
//     ids for updates decide whether an answer is right. The others may be wrong about time,
//     distance or who is alive, and then cost only speed. (A recovery may lose writes.)
//   - A view that arrives with a message is adopted before the message is handled.
//   - After a restart, a copy votes only once diskCheck has woken its shard.
//   - A write has one current attempt, and each attempt's Until is above the last's.
//
// # When repair waits
//
// After a second death, the next handover waits for the first stand-in's copy, while reads and writes go on. A false alarm is
// cheap: a server that returns soon copies what has changed, and takes its seat back. No stand-in is invited for a server that
// announced its restart, or for a region from which nobody answers. Far copies (journal/far-copy.md) can be exceptions. Links
// heal one by one, so after a cut a server that stays silent is replaced once a neighbour has missed it for 3 s, or else within a
// minute. holds.go lists every reason to wait. The search for stand-ins is bounded (review.go), so that
// servers which are late for want of CPU don't make each other later.
//
// # Finding the cluster, and starting it
//
//   - A client or server that slept jumps to the newest configuration, however many it missed, and makes at most two attempts on
//     a retired server. A client's stable name must lead to a live server. A server needs the same of --join, or must still have
//     its disk and its old address. An empty server joins only a cluster that it finds through its own --join. Until it has found
//     the cluster, it tries the members that its shards can't do without every ten seconds, retired or not.
//   - An init that a fault cut short can be run again, at any server. Two that see any server in common start the same cluster,
//     and one that has reported success survives whatever its shards do.
//
// Not promised: A drain may not fit a given notice. A handover needs a live server to take the copy, which the others can dial as
// well as they can its neighbours, and gossip, which uses UDP and keeps probing the addresses in --join and any that stay silent.
// It can wait for a value that can't be read. Two inits with no server in common may make two clusters. One can't be finished
// once most of a shard's first servers are gone: the others then hold no data, and it says to wipe them.
//
// # Overload
//
// Each server also estimates how soon each peer will answer, and asks the best. One that is itself short of CPU relays only
// within its region, and doesn't hedge.
//
//   - A small overload fails little more than its excess. But overlapping writes are merged only once requests queue, so they
//     lengthen its p99 (journal/chains.md).
//   - A server that is behind its neighbours is given less to do, and one that answers pings but finishes nothing is no longer
//     relayed to.
package node
