package record

import (
	"time"

	"github.com/theseus-mem/theseus/internal/lab/bench/workload"
)

// Rooms is what one part of the rooms' players did and saw.
type Rooms struct {
	Part       workload.Part
	Players    int
	Late       Histogram   // from when a write was due until it began; not the ball's
	Written    int64       // bytes acknowledged
	Puts       []Histogram // for each second of the measured time, by when they were due
	Failure    string      // the first error of a put
	Views      map[Audience]*View
	Commits    map[Dealings]*Commits
	Logs       map[int]*Log // by the room's index among all rooms
	Violations int64
	Violation  string // the first
}

// Audience says whose view of what is meant.
type Audience struct {
	Room int    `json:"room"` // the index in the workload's rooms
	Kind string `json:"kind"` // Pose, Ball, Trade or Chat
	Who  string `json:"who"`  // Headsets, or Visitors if the watcher or the writer is one
}

// The values of an Audience's Kind and Who.
const (
	Pose     = "pose"
	Ball     = "ball"
	Trade    = "trade"
	Chat     = "log"
	Headsets = "headsets"
	Visitors = "visitors"
)

// Dealings is the trades, or the appends, of one entry of the workload's rooms.
type Dealings struct {
	Room int    `json:"room"`
	Kind string `json:"kind"` // Trade or Chat
}

// Commits is how some trades or appends fared, of those that were due in the measured time.
type Commits struct {
	Whole Histogram // from when each was due until it was complete; it fails if it never was
	Last  Histogram // of the commit that completed it
	Tries int64     // commits, with those that lost to a rival
}

// Merge adds another count.
func (c *Commits) Merge(other *Commits) {
	c.Whole.Merge(other.Whole)
	c.Last.Merge(other.Last)
	c.Tries += other.Tries
}

// View is what some watchers saw of some objects in the measured time.
type View struct {
	Pairs  int64     // of a watcher and an object
	Seen   int64     // updates
	Delay  Histogram // from when each write was due until it or a later one was seen; it fails if none was
	Freeze time.Duration
}

// Merge adds another view.
func (v *View) Merge(other *View) {
	v.Pairs, v.Seen, v.Freeze = v.Pairs+other.Pairs, v.Seen+other.Seen, max(v.Freeze, other.Freeze)
	v.Delay.Merge(other.Delay)
}
