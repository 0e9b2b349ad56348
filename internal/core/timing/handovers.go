package timing

// Copying.
const (
	// CopyWithin bounds how much is copied side by side. Those shards all finish together, and each must then fetch, unpaced, what was written meanwhile.
	CopyWithin = 2 * Stall
	// PacedPull is the timeout of a pull that waits for the scheduler, and how long it puts off tombstone GC.
	PacedPull = 2 * CopyWithin
	// HeldChunk is the longest that copied values wait for room in a commit. Their pull must not time out meanwhile, and fetch them again.
	HeldChunk = PacedPull / 4
	// SlowSource is added to a pull's timeout when there is nobody else to ask. Giving up would only start the copy again.
	SlowSource = 2 * Stall
	// RecentChange is how long a large copy remembers that a name has changed, at least. It covers a silent member and its swap.
	RecentChange = Gossip
	// Rereplicate is the deadline for a lost copy, from when the death is noticed.
	Rereplicate = Notice / 5
	// LastRepair is how long that may take, if clients' commits leave too little room for it.
	LastRepair = Notice / 2
	// Balance is the time constant with which a server that is short of its share takes that in.
	Balance = Notice / 3
	// Overdue is the time given to work that has missed its deadline.
	Overdue = Retry
	// Backfill lets the other shards' swaps finish before a stand-in copies. It also lets a server that only hiccuped take its seats back.
	Backfill = Retry
	// BackfillOfFive and BackfillOfFiveBy replace Backfill and its deadline in a shard with four complete
	// copies, which waits for a replacement to join, and then for a planned move.
	BackfillOfFive, BackfillOfFiveBy = Gossip / 2, 2 * Notice
	// Spare is how long a server that is given no shards counts as new.
	Spare = Notice
	// AntiEntropy is how long a rotation over all of a server's copies takes.
	AntiEntropy = 2 * Notice
	// Flood is the time in which a GC aims to go through a great many tombstones. More are made meanwhile.
	Flood = Stall
	// CollectStep is how long a step of a tombstone GC may take.
	CollectStep = 5 * Stall
)

// Leaving.
const (
	// Retire is how long a removed member keeps its copy, and an empty server stays up, for operations that were on their way to it.
	Retire = 5 * RoundTrip
	// MaxRetire bounds that stay.
	MaxRetire = 6 * Retire
	// SilentSuccessor is how long a removed member keeps its copy for a successor that doesn't say whether it has caught up.
	SilentSuccessor = 2 * Stall
	// AwaitNeighbours is how long a draining server keeps its clients while others of its region are leaving too. Otherwise all would land on one server.
	AwaitNeighbours = 2 * Join
	// SendAway is the time over which a draining server sends its clients away, so that their handshakes are spread out.
	SendAway = 4 * Stall
)

// Damage.
const (
	// AwaitValue is how long a handover hopes for an unreadable value. Once the tag is taken alone, the older version comes back only with the absent member.
	AwaitValue = Notice
	// Retraction is how long a retraction may make no progress. Its objects can then be written again.
	Retraction = 2 * CollectStep
)
