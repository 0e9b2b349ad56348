// Package limits holds the core's caps and page sizes.
//
// No promise may depend on their values. A cap that is reached may cost time, or have a request
// refused, and nothing else. A simulated cluster is far too small to reach the defaults, so some
// seeds run with tiny limits instead. The idea is TigerBeetle's.
package limits

import "time"

// Limits is the same on every server of a cluster. Every field is at least 1.
type Limits struct {
	// Reads and writes.
	VoteLog          int // entries in one copy's vote log
	HandedOn         int // of those, in the log that a leaving member hands on
	PassedOffers     int // of one object, that wait for a verdict
	OverwrittenBytes int // of old values, kept for one object's open reads
	Deferred         int // events that wait for the time bound to be synced

	// Updates. OutcomePages shortens the window of an object with over about 3,000 updates a second.
	OutcomeWindow  time.Duration // for which an update may be sent again
	UpdateBatch    int           // updates in one proposal
	QueuedUpdates  int           // of one object, that wait for a proposal
	Unchosen       int           // proposals of one object that wait for votes
	OutcomePage    int           // the fewest outcomes that are worth a page
	OutcomePages   int           // of one object
	RecentOutcomes int           // of one object, that are in no page; further updates wait for one

	Place Place

	// Listing and following a prefix.
	LoggedChanges  int // in one copy's log of changes
	Followers      int // that a change wakes; any more wait out their time
	EntryPageBytes int // of names and tags in one message
	ScanWindow     int // unsettled names that one scan reads at once

	// Copying a shard.
	ListingPage int // entries in one listing
	FetchNames  int // in one fetch
	FetchBytes  int // of values in one fetch, unless one alone is larger
	PullWindow  int // times FetchBytes is what one pull has under way
	Comparisons int // shards that one server compares with their other copies at once

	RankedSeats int // for which one event ranks stand-ins
	Deaths      int // of other servers, that a server remembers for its estimate of the risk

	// Deleting.
	Sweep   int // expired objects in one sweep
	GCBatch int // names that a tombstone GC handles at once

	// After damage.
	Withheld int // objects of one shard that are being retracted; the rest wait for their next repair
	Needed   int // damaged values that one IsInstalled names; a member that needs more releases no copy
}

// Place has the limits of one sequenced place.
type Place struct {
	ProposalBytes int // of commits in a proposal, unless one alone is larger
	TotalsBytes   int // of transactions' totals that are worth a page of outcomes
	CacheBytes    int // of versions that its sequencer remembers, beyond those in use
	HistoryBytes  int // of commits that a member keeps for followers
	PageBytes     int // of commits or objects in one reply, unless one alone is larger
}

// Default suits real clusters.
var Default = Limits{
	VoteLog:          1 << 16, // a retry window of 10 s at 6,000 entries a second
	HandedOn:         8192,    // the last few seconds of a hot object
	PassedOffers:     256,
	OverwrittenBytes: 32 << 20,
	Deferred:         8192,

	OutcomeWindow:  10 * time.Second,
	UpdateBatch:    512,
	QueuedUpdates:  16384,
	Unchosen:       128,
	OutcomePage:    128,
	OutcomePages:   256,
	RecentOutcomes: 4096,

	Place: Place{ProposalBytes: 768 << 10, TotalsBytes: 16 << 10, CacheBytes: 2 << 20, HistoryBytes: 2 << 20, PageBytes: 512 << 10},

	LoggedChanges:  4096,
	Followers:      1024,
	EntryPageBytes: 256 << 10,
	ScanWindow:     256,

	ListingPage: 2048,
	FetchNames:  256,
	FetchBytes:  256 << 10,
	PullWindow:  3,
	Comparisons: 16,

	RankedSeats: 128,
	Deaths:      256,

	Sweep:   512,
	GCBatch: 2048,

	Withheld: 64,
	Needed:   2048,
}
