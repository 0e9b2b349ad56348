// Package node is one server's whole protocol, written as a deterministic state
// machine. Events come in through Node's methods, one at a time, and effects go
// out through Host. The package does no I/O and has no clock or goroutine, so the
// same code runs on real sockets and disks (package server) and in the simulator.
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
//	expirer      deletes the objects whose time to live is over
//	deadlines    tells the scheduler of background work how urgent the copying is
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
package node
