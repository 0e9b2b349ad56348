package timing

// Admission.
const (
	// Prompt is the latency below which there is no queueing to speak of.
	Prompt = 3 * RoundTrip
	// Queued is the shortest wait that counts as an overload. Every server has shorter ones now and then.
	Queued = RoundTrip
	// ShortTurn is the turn of its loop that an overloaded server aims for. A ping takes two, and a client waits for a few round trips.
	ShortTurn = RoundTrip / 2
	// MaxWait bounds the time in the admission queue. It outlasts a stall, so a longer wait shows an overload.
	MaxWait = Stall + ShedWait
	// SurgeWait replaces MaxWait if the queue holds more than the server could do in that time.
	SurgeWait = Stall/2 + ShedWait
	// ShedWait is the least that refusals lower the bound to.
	ShedWait = 5 * RoundTrip / 2
	// Throughput is the window over which completed work is summed. A server admits that much work.
	Throughput = Stall / 2
	// BestThroughput is how long the best such sum is remembered.
	BestThroughput = 30 * Throughput
	// Probe lets a probe wait in a stalled server's queue, instead of being refused.
	Probe = 2 * MaxWait
	// LateLag is added to a late member's estimate. It outweighs any round trip, and is the same for
	// all, so that the nearest member is still preferred when every member is late.
	LateLag = Stall
	// PassingLag ranks a stand-in or a leaver behind a complete copy in its own region, but ahead of one in
	// another. A stand-in has to fetch what it reads, and a leaver's reads may have to start again elsewhere.
	PassingLag = Slack / 2
	// Visit is how long a server keeps its links to a home open after a call to there.
	Visit = 60 * Partition
)

// Reads and writes.
const (
	// Batch is the least gap between two rounds or proposals for one object, in which callers gather.
	Batch = Slack / 4
	// Pile is the gap between the rounds of callers that have piled up.
	Pile = Slack / 50
	// TimerGrain batches timers, which would otherwise cost a wake-up each. It is also the longest that
	// background work may keep an event waiting.
	TimerGrain = Slack / 5
	// CommitGap is the least gap between the commits of a busy store. Each costs a sync and several wake-ups.
	CommitGap = 3 * Slack / 10
	// CommitAllowance is how much longer background work may make a commit.
	CommitAllowance = 2 * Slack / 5
	// Near is the round trip below which a server's batching shows in a call's latency.
	Near = Slack
	// NearCheck is how often a busy shard asks whether its quorum is that near.
	NearCheck = 5 * RoundTrip
	// TagLead is the most that a guessed tag is dated ahead. It is more than the way between any two regions.
	TagLead = 2 * RoundTrip
	// Linger is how long an idle object keeps its value, and what it knows of its peers, in memory.
	Linger = 3 * RoundTrip
	// ValueInFlight is how long, beyond the peer's timeout, a value counts as on its way. Resending values feeds an overload.
	ValueInFlight = 4 * RoundTrip
	// VerdictOverdue is how long an offer's verdict may be overdue before its write is left to a retry.
	VerdictOverdue = RoundTrip
	// DetourSaving is the least that a member must save, to pass an offer to another member than was named.
	// It is more than regions are apart.
	DetourSaving = 5 * RoundTrip / 2
	// Lapsed is how long an attempt that has outlasted its range waits to be overwritten. On a hot object that is far quicker than a retry.
	Lapsed = 3 * Slack / 2
)

// Retries.
const (
	// MinTagRange and MaxTagRange bound the tag times that one attempt is given. A longer range is less
	// likely to run out under load, but the next attempt must wait it out.
	MinTagRange, MaxTagRange = 4 * RoundTrip / 5, Stall
	// RetryRoom is the least that must be left of a client's tag range for its relay to retry: an inquiry, and the votes.
	RetryRoom = 2 * RoundTrip
	// SilenceGrace is how long a server that owes an overdue answer may send nothing at all, before the writes that it holds up are retried.
	SilenceGrace = 2 * Slack
	// RetryWindow is how long a member remembers its votes, and so how long a write can be retried. A later retry is never applied.
	RetryWindow = 5 * MaxTagRange
	// MaxEarly is the longest that a client's attempt is held for the cluster clock to reach its times.
	MaxEarly = 5 * Slack
	// BoundLead is how far the time bound is kept ahead of the tags in use: at least this, and at most twice this.
	// A longer lead needs fewer syncs, but a server that has lost its vote log can't help retries for longer.
	BoundLead = MaxTagRange
	// SlowSync is the sync that is in danger of using up that lead. A server whose peers are far quicker then leaves its work to them.
	SlowSync = BoundLead / 2
)

// Updates, expiry and watches.
const (
	// BallotIdle is how long a sequencer is idle before it closes its ballot.
	BallotIdle = 5 * RoundTrip / 2
	// Sequencer is how long a sequencer is left alone after a proposal or a takeover, and the longest that it waits for a member's turn.
	Sequencer = 10 * RoundTrip
	// SweepStagger is how long a member leaves a due object to each member before it.
	SweepStagger = 3 * RoundTrip
	// SweepLead is the most that a sweep may be ahead of a member's clock. It is far more than confirmed clocks differ by.
	SweepLead = Gossip
	// Follow is how long a request for a place's changes waits for one.
	Follow = 5 * RoundTrip
	// ChangeLog is how long a copy goes on logging changes after the last such request.
	ChangeLog = 10 * Follow
	// Pin is how long a member waits for the reader of a place to ask for its next page.
	Pin = 8 * ChangeLog
	// Recheck is how often a watch asks a quorum, since the copy that it follows can miss a write.
	Recheck = 3 * Follow
	// WatchGap is the least gap between a watch's reads.
	WatchGap = Slack / 2
	// WatchBatch is the least gap between two listings of a place's state for new watchers.
	WatchBatch = 5 * WatchGap
	// WatchRead is the timeout of a watch's read.
	WatchRead = 2 * Stall
	// CheckPerTombstone puts a place's next check off for each tombstone in its index, so that checking takes a bounded share of the time.
	CheckPerTombstone = Slack / 100
)
