package reconfig

import (
	"time"

	"github.com/theseus-mem/theseus/internal/core/invariant"
	"github.com/theseus-mem/theseus/internal/core/quorum"
)

// An orphan is a copy that belongs to no configuration.
//
// A shard that has lost its majority cannot reconfigure, so a survivor that is
// drained has no successor to hand over to. Its copy is salvaged into an orphan on
// another server instead (salvage.go), and moves on in the same way each time that
// its server is replaced. It waits there for an operator's recovery.
//
// Invariants:
//   - An orphan never votes, and never takes part in a handover. Only a recovery
//     turns it into a member's copy. So an orphan that was made by mistake, as when
//     a partition was taken for a loss, cannot cause a wrong answer.
//   - An orphan is dropped only on proof that the shard works without it: a quorum has
//     answered since the orphan last received data. Gossip only decides when to ask.

// probeEvery is the gap between an orphan's attempts at that proof.
const probeEvery = time.Second

// quorumProbe is one round of asking the members whether they are serving.
type quorumProbe struct {
	id       uint64
	at       time.Duration
	answered quorum.Set
}

// Orphaned reports whether this server's copy is an orphan.
func (s *Shard) Orphaned() bool { return s.record.Orphan != 0 }

// Orphan keeps what a warm-up has copied so far, where Abandon would drop it. The
// members that it came from may be gone.
func (s *Shard) Orphan() {
	invariant.Check(s.warming, "only a warm-up is turned into an orphan")
	s.record = Record{View: s.record.View, Orphan: s.AsOf(), Horizon: withoutFence(s.record.Horizon)} // see mergePage
	s.viewState = &viewState{}
	s.host.SaveRecord(s.record)
	s.host.Reached(Orphaned)
}

// openOrphan makes an empty orphan.
func (s *Shard) openOrphan() {
	s.record = Record{View: s.record.View, Orphan: 1}
	s.openCopy()
	s.host.SaveRecord(s.record)
	s.host.Reached(Orphaned)
}

// ProbeQuorum asks the members whether the orphan is still needed, if that is due.
func (s *Shard) ProbeQuorum() {
	if !s.Orphaned() || s.record.Amnesia || s.probe != nil && s.host.Now()-s.probe.at < probeEvery {
		return
	}
	s.probe = &quorumProbe{id: s.newID(), at: s.host.Now()}
	s.tellAll(s.record.View.Members(), &Message{Kind: CheckView, ID: s.probe.id})
}

// answerProbe counts this member towards the quorum that lets an orphan go. That
// orphan may be this member's own copy, so the member must hand its copy on afresh
// if the shard loses its majority again.
func (s *Shard) answerProbe(to quorum.ServerID, id uint64) {
	if s.Serves() {
		s.CancelSalvage(Handoff)
		m := s.installedMessage(id)
		s.afterSync(func() { s.tell(to, m) })
	}
}

func (s *Shard) countProbe(from quorum.ServerID, id uint64) {
	if s.probe == nil || id != s.probe.id {
		return
	}
	s.probe.answered.Add(from)
	if s.record.View.Quorum(s.probe.answered.Has) {
		s.Abandon()
	}
}

// settleOrphan is for an orphan whose server is about to enter view. A view can name
// that server alone only if a recovery has chosen the orphan to restart the shard from.
func (s *Shard) settleOrphan(view quorum.View) {
	switch {
	case !view.Has(s.self):
	case len(view.Members()) == 1:
		s.record.Since, s.record.Orphan = view.Current.Number, 0
	default:
		s.Abandon() // the disk has forgotten that it joined, as Learn will now report
	}
}

// Depart ends this server's part in the shard for the life of the process. It is for a
// server that is about to exit, whose orphan must not become a member's copy meanwhile.
func (s *Shard) Depart() { s.muted, s.departed = true, true }
