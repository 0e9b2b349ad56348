package node

import (
	"maps"
	"slices"
	"time"

	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/timing"
)

// Wait is a server's report of its copies that don't vote until they have caught up (catchup.go).
type Wait struct {
	Server quorum.ServerID // the receiver fills it in
	Shards []quorum.Shard
	For    quorum.Set // the members that they need, and that don't answer; Server itself, if it is an only heir that awaits a recovery
}

// waits spreads those reports. Gossip says that the server is up, so without this the others
// would count its copies in status, drains, restarts and recoveries. No quorum depends on it.
type waits struct {
	*env
	diskCheck  *diskCheck
	reports    map[quorum.ServerID]heardWait // this server's too
	announceAt time.Duration
}

type heardWait struct {
	Wait
	at time.Duration
}

// announce repeats this server's report, or ends it with an empty one, and drops those that are no longer repeated.
func (w *waits) announce() {
	_, reported := w.reports[w.id]
	if c := w.diskCheck; c.unproven && !c.allWorking && w.Now() >= w.announceAt || reported && c.allWorking {
		own := c.ownWait()
		w.announceAt = w.Now() + timing.Retry
		w.receive(w.id, own)
		for _, m := range w.members.running {
			if m.ID != w.id && (reported || len(own.Shards) > 0) {
				w.host.Send(m.ID, Envelope{Body: &Gossip{Wait: &own, Replication: w.shards.config.Replication}})
			}
		}
	}
	for id, r := range w.reports {
		if w.Now()-r.at > timing.Gossip {
			w.receive(id, Wait{})
		}
	}
}

// own is this server's last report, or nil. It goes with each answer to a census, so that no recovery can miss it.
func (w *waits) own() *Wait {
	if r, ok := w.reports[w.id]; ok {
		return &r.Wait
	}
	return nil
}

func (w *waits) receive(from quorum.ServerID, report Wait) {
	note := func(shards []quorum.Shard, is bool) {
		for _, s := range shards {
			if int(s) < len(w.shards.rescue) {
				w.shards.noteReport(s).NoteCatchingUp(from, is)
			}
		}
	}
	note(w.reports[from].Shards, false)
	note(report.Shards, true)
	if report.Server = from; len(report.Shards) == 0 {
		delete(w.reports, from)
	} else {
		w.reports[from] = heardWait{report, w.Now()}
	}
}

// Waits lists the running servers that have copies to catch up, by id.
func (n *Status) Waits() (waits []Wait) {
	for _, id := range slices.Sorted(maps.Keys(n.waits.reports)) {
		if !n.members.Gone(id) {
			waits = append(waits, n.waits.reports[id].Wait)
		}
	}
	return waits
}
