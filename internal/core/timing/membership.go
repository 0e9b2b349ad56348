package timing

// Finding dead members.
const (
	// Dead is the silence after which a member is voted out. It outlasts the gap between two heartbeats and a TCP retransmission.
	Dead = 8 * RoundTrip
	// Swap is how long the invitation of a stand-in may take under load, with the links that it needs.
	Swap = 3 * Retry
	// Invite gives a stand-in time to be chosen before the next candidate is asked.
	Invite = Swap / 2
	// ProposerHold is how long a member invites no stand-in after it has seen a new ballot.
	ProposerHold = 2 * Swap
	// Exposure is how long a shard typically lacks a dead member's vote.
	Exposure = Dead + 12*RoundTrip
	// Unseat is the longest that a dead member should keep a seat: the wait for a starved region, and two tries at a swap.
	Unseat = StarvedDead + Gossip
	// FarSilent is how long a write waits for a far copy that sends nothing, beyond a round trip, before another is sought. It outlasts a TCP retransmission.
	FarSilent = 5 * RoundTrip / 2
	// FarConfirm is the same for one that still answers. It outlasts two slow syncs, and leaves time for a swap within a call's usual deadline.
	FarConfirm = 3 * Retry
	// FarLag takes its place if no write waits for the far copy.
	FarLag = 2 * Gossip
	// Active is how long a server stays alert after news. It is longer than any delay that the plan applies to a live server.
	Active = 3 * IdleTick
)

// Gossip, and how long the plan waits before it moves anything.
const (
	// Join lets a replacement that was started at the same moment join first.
	Join = Resend
	// Rumour lets news reach every server.
	Rumour = 3 * Join
	// Outdated is how long a server that has just started, or was frozen, distrusts its list of members.
	Outdated = Stall
	// Steady is how long a region must be unchanged before it is balanced.
	Steady = Stall
	// Start is how long a server may take, once it has started, to be known and to vote.
	Start = 2 * Gossip
	// Partition is longer than gossip takes to give up a whole region. Until then, many silent servers are more likely a partition than so many deaths.
	Partition = 12 * Gossip
	// Restart is the time that an announced restart may take.
	Restart = 6 * Notice
	// DarkRegion is how long a region with no server is waited for, before its copies are made again in the others.
	DarkRegion = 5 * Restart
	// ForgetServer is how long an absent server that no view names is remembered.
	ForgetServer = 10 * Partition
	// IdleCompare is how often a quiet server compares its views with another's.
	IdleCompare = 8 * IdleTick
)

// Restarts.
const (
	// DiskCheck is how long a restarted server gives all its peers to object to its disk. After that each shard is judged alone.
	DiskCheck = Stall
	// SlowPeer is how long a shard then waits for a member that is running and hasn't answered.
	SlowPeer = Notice
	// SaveLedger is the least gap between two saves of what is known of peers' disks.
	SaveLedger = Stall
	// RestartTurn is the longest that a restart waits while a majority needs this server. It is bounded so that a whole cluster can be stopped.
	RestartTurn = 2 * Start
)
