package sim

import (
	"github.com/theseus-mem/theseus/internal/core/node"
	"github.com/theseus-mem/theseus/internal/core/paxos"
	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/reconfig"
	"github.com/theseus-mem/theseus/internal/core/register"
)

// A quorum that is too small gives a wrong answer only if several faults meet it, in one seed of
// thousands. These checks count the quorum itself, and so fail at the first step that lacks one.

// checkVerdict requires that a quorum of the acceptor's view has voted for an offer that it accepts.
func (w *world) checkVerdict(p *process, writer quorum.ServerID, s quorum.Shard, m *register.Message) {
	if m.Kind != register.Accept || m.Writer != 0 {
		return
	}
	voters := quorum.Set{p.id, writer}
	for _, v := range m.Via {
		voters.Add(v.By)
	}
	if view := p.node.Status().View(s); !view.Quorum(voters.Has) {
		w.failf("%v accepts an offer with the votes of %v, which are no quorum of %v", p, short(voters), view)
	}
}

type ballotIn struct {
	shard  quorum.Shard
	epoch  quorum.Epoch
	ballot paxos.Ballot
}

// checkBallot requires that a proposer asks for acceptances only once a majority has promised that very ballot.
func (w *world) checkBallot(p *process, e node.Envelope, m reconfig.Message) {
	switch m := m.(type) {
	case *reconfig.Promise:
		key := ballotIn{e.Shard, e.Epoch, m.Ballot}
		w.promises[key] = append(w.promises[key], p.id)
	case *reconfig.Accept:
		key := ballotIn{e.Shard, e.Epoch, m.Ballot}
		promised := func(id quorum.ServerID) bool { return id == p.id || w.promises[key].Has(id) } // its own promise is no message
		if view := p.node.Status().View(e.Shard); !view.Current.Majority(promised) {
			w.failf("%v proposes a successor of %v under %v, which only %v have promised", p, view, m.Ballot, short(w.promises[key]))
		}
	}
}

// probation is the copies that a process found on its disk, until a quorum of each one's shard has checked that disk.
type probation struct {
	admittedBy quorum.Set
	unchecked  map[quorum.Shard]quorum.View
}

func (p *process) beginProbation() {
	p.probation = probation{quorum.Set{p.id}, map[quorum.Shard]quorum.View{}}
	// A new space's records are no copies until its catalogue has been synced after them.
	for s, r := range p.disk.records[:p.disk.catalogue.Table(p.w.mix.Shards).Shards()] {
		if r.Since != 0 {
			p.unchecked[quorum.Shard(s)] = r.View
		}
	}
}

func (p *probation) noteAdmission(by quorum.ServerID) {
	p.admittedBy.Add(by)
	for s, view := range p.unchecked {
		if view.Quorum(p.admittedBy.Has) {
			delete(p.unchecked, s)
		}
	}
}

func (p *probation) noteRecord(s quorum.Shard, r reconfig.Record) {
	if _, unchecked := p.unchecked[s]; unchecked && r.Since != 0 && !r.View.Quorum(p.admittedBy.Has) {
		p.unchecked[s] = r.View
	} else {
		delete(p.unchecked, s)
	}
}

// checkProbation is for a copy that votes. Nobody can know that its disk is honest, so the rule is the same if it is.
func (w *world) checkProbation(p *process, s quorum.Shard) {
	if view, unchecked := p.unchecked[s]; unchecked {
		w.failf("%v votes in %v, though only %v have checked its disk", p, view, short(p.admittedBy))
	}
}
