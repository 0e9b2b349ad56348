package reconfig

import (
	"time"

	"github.com/theseus-mem/theseus/internal/core/background"
	"github.com/theseus-mem/theseus/internal/core/expiry"
	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/register"
)

// Host is the world as one shard sees it. Changes to the disk apply in order.
type Host interface {
	expiry.Host // and so register.Host

	// Tell is Send for this package's messages.
	Tell(to quorum.ServerID, m Message)
	// Linked lists the peers that have checked this server's disk, and are connected.
	Linked() quorum.Set

	SaveRecord(Record)
	DropObjects()
	// Alias saves the version that another object has now, without reading its value.
	Alias(name, of string)
	// LoadMany is Load for a bulk copy, and keeps out of Load's way.
	LoadMany(names []string, done func([]register.Version))
	// ForFill may replace a damaged version from the disk by one that a fill can be given instead.
	ForFill(name string, v register.Version) register.Version
	// Pace runs a slice of the shard's background work in its turn.
	Pace(f func() background.Work)
	// LostAndFound puts a name under LostAndFoundFolder, and makes it one of this shard's (see Saved.Name).
	LostAndFound(name string) string
	// MayStandIn reports whether this server may take a seat before it has the data.
	MayStandIn() bool
	// Leaving reports whether this server is draining.
	Leaving() bool
	// Failing reports whether a peer has just fallen silent, so that its seats may be about to be swapped.
	Failing(quorum.ServerID) bool

	// Jitter returns a random duration from d to 2d.
	Jitter(d time.Duration) time.Duration
	// Opened reports that the server has a copy from now on. It may come from NewShard.
	Opened()
	// Entered reports a new view, before anything is sent in it.
	Entered()
	// Reached reports a step of a handover in which this server has a copy.
	Reached(Step)
}

// FiniteDisk is implemented by a Host whose disk can fill up.
type FiniteDisk interface {
	// DiskFull reports whether the disk has only its margin left. It is a hint.
	DiskFull() bool
}

func (l *local) diskFull() bool {
	disk, finite := l.host.(FiniteDisk)
	return finite && disk.DiskFull()
}

// Step is a point in a handover, as one server passes it.
type Step string

const (
	Warming   Step = "warming"
	Abandoned Step = "abandoned"
	Consented Step = "consented"
	Prepared  Step = "prepared" // a majority has promised
	Decided   Step = "decided"
	Sealed    Step = "sealed" // the view became joint
	Filled    Step = "filled"
	Installed Step = "installed" // the view became stable
	Dropped   Step = "dropped"

	StandingIn Step = "standing in" // about to consent with an empty copy
	Backfilled Step = "backfilled"  // a stand-in's copy became complete
	Reclaiming Step = "reclaiming"  // a voted-out server began to take its seat back

	Retracted    Step = "retracted"        // a damaged version that had reached no majority was given up
	KeptTagAlone Step = "kept a tag alone" // a pull took a version whose value no member could supply

	Orphaned Step = "orphaned" // an orphan was made; it ends as Abandoned, unless a recovery takes it
	Sifted   Step = "sifted"   // an orphan has given up all that the members lack, and may become a warm-up

	TookLate       Step = "took a last copy late"  // a copy with a vote took in a version from a handoff
	SavedLate      Step = "saved a late value"     // it could not, and has saved the value under another name
	SavedOverruled Step = "saved overruled values" // a copy that a recovery left out had values that the shard lacks
	LeftInDoubt    Step = "left in doubt"          // a merge could not tell whether a version was its object's latest

	Withdrew Step = "withdrew" // a server with amnesia is no longer counted on, and has an ordinary orphan

	// Forgot means that a view names this server for a copy that its disk knows
	// nothing of. The disk has gone back in time.
	Forgot Step = "forgot"
)

// namesPerObject is how many names a tombstone GC handles for the cost of copying one object.
const namesPerObject = 8
