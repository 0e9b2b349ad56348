// Package background schedules the work that no client is waiting for, so that clients come first.
//
// Such work is cut into small slices, and each slice asks the Scheduler for its turn. A copy asks at
// both ends. Heartbeats, agreement, the seal and the fill are small, and never ask.
//
// The Scheduler finds each class's spare rate as a congestion controller would. It raises that rate
// while nothing else holds the work back, and lowers it when the processor, the disk or clients'
// latency shows a queue. CockroachDB's elastic admission control works in the same way. Work with a
// deadline goes first, and exceeds the spare rate by as much as the deadline needs. The deadline
// of a drain or a repair may also exceed what the server's link carries without a queue (link.go).
//
// Invariant: each class always has a rate above zero, so nothing starves. No promise depends on any
// rate. journal/background.md has the measurements.
//
// # Classes and their shares
//
//   - Never asks: heartbeats, agreement, the seal and the fill; sweeps that a client waits for, or that a nearly full member
//     needs; served at once.
//   - Urgent: copying for a drain, or for a shard that is short of a copy; the rate that keeps its deadline, or the spare rate if
//     that is higher.
//   - Routine: rebalancing, anti-entropy, repair, other sweeps, tombstone GC, cleaning the log; the spare rate, or 4 MB/s while
//     urgent work waits.
//
// A class's spare rate rises while it holds work back. It falls when the loop is busy, the disk has a queue, or clients' mean
// latency rises: by 4% for routine work, and by 25% for urgent work.
//
// The scheduler sets a rate, but chunks still arrive in bursts, and a client's write waits for the commit under way. So copies
// and the cleaner also have a share of each commit: they may add 4 ms to it, or double it on a disk that is slower than that. A
// chunk beyond the share waits in memory for a later commit. Copying then gets from half to three quarters of the disk's spare
// time. It gets more if a drain would otherwise take over two thirds of its notice, or a repair over 15 s.
//
// Copying is also held to what the server's link carries without a queue, which shows as a delay to most peers at once. It yields
// down to 1 MB/s, but never past the deadline of a drain or a repair. A delay that outlasts that for 5 s is taken to have another
// cause, so repair always ends.
package background
