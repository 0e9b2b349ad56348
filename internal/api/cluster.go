package api

import (
	"cmp"
	"context"
	"time"

	"github.com/theseus-mem/theseus/internal/core/space"
)

// State is where a server is in its life, as the answering server sees it.
type State string

const (
	Waiting    State = "waiting" // in no cluster yet, or checking its disk with its peers
	Live       State = "live"
	Leaving    State = "leaving"    // handing its shards over
	Restarting State = "restarting" // stopping or stopped, and expected back with its disk
	Dead       State = "dead"       // silent, and still named by some shard
)

// Member is a server that a client may connect to.
type Member struct {
	ID      string `json:"id"`
	Region  string `json:"region"`
	Address string `json:"address"`        // servers and native clients
	HTTP    string `json:"http,omitempty"` // HTTP and WebSocket
}

// Membership lets a frontend steer its clients.
type Membership interface {
	Self() Member
	// ClusterID is empty until the server has joined a cluster.
	ClusterID() string
	// Members lists the Live servers, but for sick ones that clients should avoid. The channel is closed when the list changes.
	Members() ([]Member, <-chan struct{})
	// Clock reads the cluster clock, in microseconds.
	Clock() uint64
	// Impaired reports whether the server alone is slow to reach its peers.
	Impaired() bool
	// Avoided reports whether the server is sick, and its clients would be better off at another. That can pass.
	Avoided() bool
	// RegionSlow reports whether it is Avoided along with its whole region. Only a client that follows advice can do better then.
	RegionSlow() bool
	// Strained reports whether the server answers, but would be quicker without its clients. Only those that follow advice are told.
	Strained() bool
	// RefusesOlderBackups reports whether the cluster has had logs or revocations, which release 0.4 knows nothing of.
	RefusesOlderBackups() bool
	// Ready reports whether the server can serve clients.
	Ready() bool
	// CutOff reports whether the server reaches a majority of no shard, and so can answer nothing.
	CutOff() bool
	// Leaving is closed when clients should move elsewhere. The server goes on
	// answering until its frontends are shut down.
	Leaving() <-chan struct{}
}

// Admin is what an operator can ask of any server.
type Admin interface {
	Revoker
	Init(ctx context.Context, opts InitOptions) error
	Status(ctx context.Context) (Status, error)
	Inspect(ctx context.Context, name string) (Inspection, error)
	// Drain makes this server hand everything over and exit. It returns at once.
	Drain(ctx context.Context) error
	// Restart makes this server exit, keeping its shards for its next start. It returns at once.
	Restart(ctx context.Context) error
	// SetReplicas changes the number of copies, and returns once that is durable. Once it has returned, it writes nothing more.
	SetReplicas(ctx context.Context, replicas int) error
	// Recover restarts the shards that lost their majority with the named
	// servers, from whatever copies survive, and returns those shards. If spaces are named, it leaves the others alone.
	Recover(ctx context.Context, lostServers, spaces []string) ([]int, error)
	// Forget ends the waits for servers whose processes are dead and whose disks are destroyed.
	// It returns the shards that it has left alone, because they have lost their majority.
	Forget(ctx context.Context, servers []string) ([]int, error)
	// Unreadable names what this server can't read. It is no part of a Status, which needs no right to see names.
	Unreadable(ctx context.Context) (Unreadable, error)
	// PutBack gives an object the last value that was saved from before a version, if the object is
	// still at that version and no member can read it. It returns the saved value's name.
	PutBack(ctx context.Context, object Versioned) (from []byte, err error)
	// RaiseVersions takes a step of a Raise. It is repeated with its own result until no shard is Left.
	RaiseVersions(ctx context.Context, r Raise) (Raise, error)
	// ConfirmTime ends a doubt about the time with this server's wall clock, if that agrees with the caller's.
	// stopped has the ids of servers that the caller knows not to be running.
	ConfirmTime(ctx context.Context, witness time.Time, stopped []string) error
}

// Raise makes every object that is created afterwards get a version dated at Floor or later.
// Times are in microseconds of the cluster clock.
type Raise struct {
	Space string `json:"space,omitempty"` // each space is raised by itself
	Floor uint64 `json:"floor"`           // the first step brings it up to a moment from now
	Begun bool   `json:"begun"`
	Left  int    `json:"left"`  // shards that have yet to be raised
	Early uint64 `json:"early"` // nothing is raised until the clock has gone this much further
	Now   uint64 `json:"now"`   // when the step began
}

// InitOptions shape a new cluster. Shards can't be changed later. Zero means the default.
type InitOptions struct {
	Replicas int `json:"replicas"`
	Shards   int `json:"shards"`
	// Regions hold the default space. Without them, a cluster in more than three may choose some by their distances.
	Regions space.Regions `json:"regions,omitempty"`
}

// Status is one server's picture of the cluster.
type Status struct {
	Cluster  string         `json:"cluster"` // empty before init
	Replicas int            `json:"replicas"`
	Shards   int            `json:"shards"`
	Settled  bool           `json:"settled"`  // every copy is on a live server and nothing is moving
	Moving   int            `json:"moving"`   // shards that are changing servers, or are due to
	Degraded []int          `json:"degraded"` // shards that are short of a complete copy
	Exposed  []int          `json:"exposed"`  // shards that serve, but that one more lost server could stop
	Lost     []int          `json:"lost"`     // shards without a live majority in reach
	Servers  []ServerStatus `json:"servers"`

	// A stand-in votes before it has its copy. So after a death the first of these
	// becomes true again within seconds, and the second when the copying ends.
	CanLoseAnother bool `json:"can_lose_another"` // no shard is exposed or lost
	CopiesComplete bool `json:"copies_complete"`  // no shard is degraded or lost

	// RegionExposed lists the shards that serve, but that the loss of one region would stop.
	// It is empty in a cluster of fewer than three regions, and has no shard of a space with a home, or with a list of fewer.
	RegionExposed []int `json:"region_exposed"`
	// ZoneExposed lists the shards that have so many members in one zone that its loss would stop them.
	ZoneExposed []int `json:"zone_exposed"`
	// MachineExposed is the same for a machine that runs several servers. It is empty if that runs them all.
	MachineExposed []int `json:"machine_exposed,omitempty"`

	Spaces []SpaceStatus `json:"spaces,omitempty"` // besides the default one
	// Regions is the default space's list, if it has one.
	Regions space.Regions `json:"regions,omitempty"`
	// IdleRegions have live servers, and no shard of any space is there or due to be.
	IdleRegions []string `json:"idle_regions,omitempty"`
	// ListsSuspended says that no copy is being moved to its space's regions, since some server's release knows of no lists.
	ListsSuspended bool `json:"lists_suspended,omitempty"`

	// Waits lists the servers with copies that don't vote until they have caught up, as after a reboot.
	Waits []Wait `json:"waits,omitempty"`
	// WaitingFor has the ids of the servers that any of them is waiting for.
	WaitingFor []string `json:"waiting_for"`

	Moves Moves `json:"moves"`
	// UnsettledFor is how long this server has seen the cluster unsettled, and
	// SettlesIn its guess from the pace so far, or zero. Both are in seconds.
	UnsettledFor float64 `json:"unsettled_seconds"`
	SettlesIn    float64 `json:"settles_in_seconds"`

	// AdvisedReplicas is 5 if Deaths call for that, and otherwise Replicas.
	AdvisedReplicas int    `json:"advised_replicas"`
	Deaths          Deaths `json:"deaths"`

	// Former has the ids of the latest servers that the answering one has seen leave the cluster.
	Former []string `json:"former,omitempty"`
	// MissedRecovery has those of them that have ended no drain since the last recovery, and may have copies that it went without.
	MissedRecovery []string `json:"missed_recovery,omitempty"`
	// Recovered has the number of the newest configuration of each shard that has ever been recovered.
	Recovered map[int]uint64 `json:"recovered,omitempty"`

	Self Report `json:"self"`
}

// CompleteButForDarkHomes is CopiesComplete without the shards that have stopped with their home. No wait
// would give those another copy, and no restart elsewhere can cost them a quorum.
func (s Status) CompleteButForDarkHomes() bool {
	dark := 0
	for _, sp := range s.Spaces {
		if sp.HomeDark {
			dark += sp.Lost
		}
	}
	return s.CopiesComplete || dark > 0 && dark == len(s.Lost) && len(s.Degraded) == 0
}

// SpaceStatus counts the shards of one space that are in each kind of trouble.
type SpaceStatus struct {
	Space
	FirstShard int `json:"first_shard"`
	Lost       int `json:"lost"`
	Moving     int `json:"moving"`
	// The rest is for a space with a home.
	// SilentHome is the region of servers that have some shard's majority and can't be reached, so that they may be serving. During a move it may not be Home.
	SilentHome string `json:"silent_home,omitempty"`
	HomeDark   bool   `json:"home_dark"`        // the answering server knows of no server that is up in that region, or else in Home
	Away       int    `json:"away"`             // they serve, but have no majority at home, as during a move
	NoFarCopy  int    `json:"without_far_copy"` // they serve, but have no complete copy up outside the home
}

// StoppedHome is the region with which some of the space's shards have stopped, as seen from here, or is empty. It may be only cut off.
func (s SpaceStatus) StoppedHome() string {
	if s.Lost == 0 || !s.HomeDark && s.SilentHome == "" {
		return ""
	}
	return cmp.Or(s.SilentHome, s.Home)
}

// Folder is what a data folder says of itself.
type Folder struct {
	ID       string
	Cluster  string         // empty if it was in none, or that can't be read
	SetAside int            // disks
	Ages     map[int]uint64 // of its other copies, by shard, as numbers of configurations
	Orphans  int            // copies that it keeps for shards that had lost their majority
}

// Wait is one server's copies that are catching up. Each needs every other member of its shard.
type Wait struct {
	Server string   `json:"server"`
	Shards []int    `json:"shards"`
	For    []string `json:"for"` // the members that don't answer
}

// WaitOf returns a server's Wait, which is empty if it has none.
func (s Status) WaitOf(id string) Wait {
	for _, w := range s.Waits {
		if w.Server == id {
			return w
		}
	}
	return Wait{}
}

// Deaths counts the servers that the answering one has seen vanish without notice,
// in the last day or since it started.
type Deaths struct {
	Count  int     `json:"count"`
	Window float64 `json:"window_seconds"`
	// LossEvery estimates the mean time between lost majorities at that rate. It is
	// zero until there have been three deaths.
	LossEvery float64 `json:"majority_lost_every_seconds"`
}

// Moves counts the moving shards that have somewhere to go, by their reason.
type Moves struct {
	Repair  int `json:"repair"`
	Drain   int `json:"drain"`
	Evict   int `json:"evict"` // off sick servers
	Balance int `json:"balance"`
}

// Report is what only the answering server knows of itself.
type Report struct {
	Member
	State   State  `json:"state"`
	Boot    uint64 `json:"boot"` // how often its disk has been started
	Release string `json:"release"`
	// ClosesPlaces says that it hides a place while a restore writes it. Earlier releases don't.
	ClosesPlaces bool `json:"closes_places"`
	// Copies includes those that no view shows: one that it has agreed to take,
	// and one that it keeps until it has proof that its successor is installed.
	Copies int   `json:"copies"`
	Bytes  int64 `json:"bytes"`
	Behind int   `json:"behind"` // copies that it has yet to bring up to date
	Capacity

	// HandedOn counts a draining server's copies of shards that have no majority, whose
	// data another server has taken. Only their votes still depend on this server.
	HandedOn int `json:"handed_on,omitempty"`
	// Damaged counts the values that its disk can't read, and no peer has yet replaced.
	Damaged int `json:"damaged_values"`
	// SetAside counts the former servers' disks in its folder that some shard may need.
	SetAside int `json:"set_aside_disks"`
	// Rivals has the ids of servers that follow a recovery which knew nothing of its own. Halted says that it takes no call for that reason.
	Rivals []string `json:"rivals,omitempty"`
	Halted bool     `json:"halted,omitempty"`
	// Contested names the spaces in which it follows a recovery that they lack. GiveWay is the value of --give-way with which its own side would give those up.
	Contested []string `json:"contested,omitempty"`
	GiveWay   string   `json:"give_way,omitempty"`
	// SpacesClash says that each side has made a space. The one that gives way then sets its disks aside.
	SpacesClash bool `json:"spaces_clash,omitempty"`
}

// ServerStatus is one row of a Status.
type ServerStatus struct {
	Member
	Zone    string  `json:"zone"`              // empty if the server is a zone of its own
	Machine string  `json:"machine,omitempty"` // a hash, which is the same for the servers of one machine
	State   State   `json:"state"`
	Shards  int     `json:"shards"`
	Bytes   int64   `json:"bytes"`
	For     float64 `json:"state_seconds"`     // since the answering server saw it enter that state
	Release string  `json:"release,omitempty"` // of a server that is running
	Capacity

	Forgotten int `json:"forgotten,omitempty"` // those of its Shards in which damage to its disk has cost its vote
	Lagging   int `json:"lagging,omitempty"`   // those in which it has missed many writes, and so counts as missing
	HomeDark  int `json:"home_dark,omitempty"` // those of its Shards that have stopped with their home
	// Sick is why the server is much slower than the others of its region, or is empty. Evicted says that it is to hold no shard until it is well.
	Sick    string `json:"sick"`
	Evicted bool   `json:"evicted,omitempty"`
	// RegionSlow says that most of its region is much slower than the other regions, and that clients are sent to those.
	RegionSlow bool `json:"region_slow,omitempty"`
	// Unreachable says that it is running, but that the answering server's calls can't get through to it.
	Unreachable bool `json:"unreachable,omitempty"`
	// Undialable says that other servers can't dial it at the address that it advertises. It is then given no shard, unless its neighbours are no better.
	Undialable bool `json:"undialable,omitempty"`
	// RefusedShards lists up to 32 shards that it has long been unable to take, and that go to other servers if any can take them.
	RefusedShards []int `json:"refused_shards,omitempty"`
	// Unreadable says that it has values that its disk can't read, and that no peer has yet replaced.
	Unreadable bool `json:"unreadable,omitempty"`
	// HoldsBack says that it has places which a recovery could not prove whole.
	HoldsBack bool `json:"holds_back,omitempty"`
	// ClockError is how many seconds its machine's clock is ahead of the cluster's, if they are 2 or more apart.
	ClockError int64 `json:"clock_error_seconds,omitempty"`
	// ClockDoubt is set while the cluster has not confirmed its time. It then refuses the calls that need the time.
	ClockDoubt ClockDoubt `json:"clock_doubt,omitempty"`
}

// Timekeeper is a backend whose Clock may be in doubt.
type Timekeeper interface {
	// AwaitTime waits briefly for the cluster to confirm the clock, and returns ErrUnavailable if it doesn't.
	AwaitTime() error
}

// ClockDoubt is why a server's time is not confirmed.
type ClockDoubt string

// The doubts.
const (
	TooFewClocks   ClockDoubt = "too_few_servers"
	ClocksDisagree ClockDoubt = "clocks_disagree"
	ClockDisputed  ClockDoubt = "disputed"
	ClocksStepped  ClockDoubt = "clocks_stepped"
)

// Reason says what is wrong, and what ends the doubt.
func (d ClockDoubt) Reason() string {
	switch d {
	case TooFewClocks:
		return "too few servers have been heard since a start or a freeze; start or reconnect the others"
	case ClocksDisagree:
		return "the machines' clocks disagree; set them right, or start the servers that are down"
	case ClockDisputed:
		return "running servers keep different times; start the servers that are down, or restart the one whose machine lost time or gained it"
	case ClocksStepped:
		return "the machines' clocks have stepped past the cluster's, and to follow them may end times to live early; wait until every lock has run out, then run 'theseus confirm-time'"
	}
	return string(d)
}

// Capacity is how close a server is to being full. At 100% of either resource, the
// shards that it holds refuse to grow.
type Capacity struct {
	DiskPercent  int      `json:"disk_percent"`
	NamesPercent int      `json:"names_percent"` // of the memory for names
	Refusing     Refusing `json:"refusing,omitempty"`
	// AwaitsRoom says that it is short of disk beside a set-aside one, which stays until new copies have taken its place.
	AwaitsRoom bool `json:"awaits_room,omitempty"`
}

// Refusing is what a server has no room for. Each value includes those before it.
// Reads, and deletes of objects that exist, are never refused.
type Refusing string

const (
	RefusingShards Refusing = "shards" // it is nearly full, and is the last choice for a copy
	RefusingNames  Refusing = "new names"
	RefusingGrowth Refusing = "growth" // puts of a larger value too
	RefusingPuts   Refusing = "puts"
)

// Inspection shows where one object lives.
type Inspection struct {
	Name    string   `json:"name"`
	Shard   int      `json:"shard"`
	Epoch   uint64   `json:"epoch"`
	Config  uint64   `json:"config"` // grows by one with each reconfiguration
	Current []string `json:"current"`
	Next    []string `json:"next,omitempty"` // during a handover
	Copies  []Copy   `json:"copies"`
}

// Copy is what one member says it holds of an object.
type Copy struct {
	Member
	Answered bool   `json:"answered"`
	Version  string `json:"version,omitempty"` // hex; empty if it has no record
	Size     int    `json:"size"`
	Deleted  bool   `json:"deleted,omitempty"`
}
