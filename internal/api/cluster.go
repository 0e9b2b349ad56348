package api

import (
	"context"
	"time"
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
	// servers, from whatever copies survive.
	Recover(ctx context.Context, r Recovery) (Recovered, error)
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

// InitOptions shape a new cluster. Only Replicas can be changed later. Zero means the default.
type InitOptions struct {
	Replicas int `json:"replicas"`
	Shards   int `json:"shards"`
}
