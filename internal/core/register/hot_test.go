package register

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sort"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/health"
	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/tags"
	"github.com/theseus-mem/theseus/internal/core/votelog"
)

// BenchmarkHotObject plays five copies of one busy object in simulated time, so its figures are
// the protocol's alone and are the same on every machine. Run it with -benchtime 1x.
//
// It reports by how much reads exceed the round trip to their nearest majority.
func BenchmarkHotObject(b *testing.B) {
	for _, layout := range []string{"aabbc", "aabcc", "abbcc", "a.bbc", "aab.c", "aa..c", "a.b.c"} { // a dot is a dead member
		for _, rates := range [][2]int{{2000, 4000}, {500, 100}, {100, 1000}, {20, 100}} {
			b.Run(fmt.Sprintf("%s/writes=%d/reads=%d", layout, rates[0], rates[1]), func(b *testing.B) {
				for b.Loop() {
					excess, messages := playHotObject(layout, rates[0], rates[1])
					b.ReportMetric(excess[len(excess)/2].Seconds()*1000, "ms-p50")
					b.ReportMetric(excess[len(excess)*99/100].Seconds()*1000, "ms-p99")
					b.ReportMetric(float64(messages)/hotFor.Seconds(), "messages/s")
				}
			})
		}
	}
}

const hotFor = 30 * time.Second

// position is a region's round trip from region a.
var position = [...]time.Duration{'b': 40 * time.Millisecond, 'c': 120 * time.Millisecond}

// timeline is a queue of events, and links that keep their messages in order.
type timeline struct {
	*rand.Rand
	layout   string
	now      time.Duration
	due      []timed // latest first
	members  [6]*timedCopy
	busy     [6][6]time.Duration
	messages int
}

type timed struct {
	at time.Duration
	f  func()
}

func (n *timeline) at(at time.Duration, f func()) {
	n.due = slices.Insert(n.due, sort.Search(len(n.due), func(i int) bool { return n.due[i].at <= at }), timed{at, f})
}

type timedCopy struct {
	stage
	*timeline
	id       quorum.ServerID
	syncedAt time.Duration
}

func (m *timedCopy) KeepLogRecord(votelog.Record)    {}
func (m *timedCopy) Now() time.Duration              { return m.now }
func (m *timedCopy) Time() uint64                    { return uint64(m.now.Microseconds()) }
func (m *timedCopy) After(d time.Duration, f func()) { m.at(m.now+max(d, 0), f) }
func (m *timedCopy) Unique() (boot, seq uint64)      { m.seq++; return uint64(m.id) << 32, m.seq }

// Save commits in groups, each of which takes a millisecond.
func (m *timedCopy) Save(_ string, _ Version, synced func()) {
	if m.syncedAt < m.now+time.Millisecond {
		m.syncedAt = max(m.syncedAt, m.now) + time.Millisecond
	}
	m.at(m.syncedAt, synced)
}

func (m *timedCopy) Peer(id quorum.ServerID) health.Peer {
	region := m.layout[id-1]
	rtt := max((position[region] - position[m.layout[m.id-1]]).Abs(), time.Millisecond/2)
	return health.Peer{RTT: rtt, Timeout: rtt + rtt/4 + 15*time.Millisecond, Region: m.layout[id-1 : id], Suspect: region == '.'}
}

func (m *timedCopy) Send(to quorum.ServerID, message Message) bool {
	if p := m.Peer(to); !p.Suspect {
		m.messages++
		m.busy[m.id][to] = max(m.busy[m.id][to], m.now+p.RTT/2+time.Duration(m.Int64N(int64(p.RTT/40))))
		m.at(m.busy[m.id][to], func() { m.members[to].Receive(m.id, &message) })
	}
	return true
}

func playHotObject(layout string, writes, reads int) (excess []time.Duration, messages int) {
	n := &timeline{Rand: rand.New(rand.NewPCG(1, 1)), layout: layout, now: time.Second}
	poisson := func(rate int, f func()) {
		var next func()
		next = func() {
			if f(); n.now < hotFor+time.Second {
				n.at(n.now+time.Duration(n.ExpFloat64()*3/float64(rate)*float64(time.Second)), next)
			}
		}
		n.at(n.now, next)
	}
	for id := quorum.ServerID(1); id <= 5; id++ {
		m := &timedCopy{timeline: n, id: id}
		m.Replica, n.members[id] = NewReplica(id, m, m, m), m
		m.SetView(quorum.View{Current: config(1, 1, 2, 3, 4, 5)}, always)
		if layout[id-1] == '.' || id > 1 && layout[id-1] == layout[id-2] {
			continue // one member of each region coordinates
		}
		floor := m.RoundTrip(m.nearestQuorum(nil, nil, m.view, quorum.Set{}.Has, false))
		poisson(writes, func() {
			m.Write("k", Value{Data: []byte("v")}, Attempt{ID: tags.NewWriteID(m.Unique()), Born: m.Time(), Until: m.Time() + 500_000}, n.now+time.Minute, func(Result) {})
		})
		poisson(reads, func() {
			began := n.now
			m.Read("k", Tag{}, n.now+time.Minute, func(Result) { excess = append(excess, n.now-began-floor) })
		})
	}
	for len(n.due) > 0 {
		next := n.due[len(n.due)-1]
		n.due, n.now = n.due[:len(n.due)-1], next.at
		next.f()
	}
	slices.Sort(excess)
	return excess, n.messages
}
