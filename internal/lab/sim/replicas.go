package sim

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/theseus-mem/theseus/internal/core/node"
	"github.com/theseus-mem/theseus/internal/core/quorum"
)

// replicaChanges follows the operator's requests to change the number of copies.
type replicaChanges struct {
	asked                   int
	uncertain               bool // some request may have taken effect, and was not confirmed
	open                    int
	mayShrink               bool // both of the following hold
	askedThree, mayHaveFive bool
	confirmed               node.Replication // the newest on a confirming server's disk
	last                    int              // the number of copies, if the latest request ran alone and was confirmed
}

// changeReplicas asks a server for three or five copies, often with a rival close behind.
func (w *world) changeReplicas(p *process) {
	for ; w.mix.Servers < 6; w.mix.Servers++ {
		w.addServer(w.anyRegion()) // so that five copies can come to rest
	}
	w.askReplicas(p, oneOf(w.dice, 3, 5))
	if w.chance(300) {
		w.askReplicas(oneOf(w.dice, w.running()...), oneOf(w.dice, 3, 5))
	}
}

func (w *world) askReplicas(p *process, replicas int) {
	c := &w.replicaChanges
	// A twin counts as lost, but goes on answering. Five members can lose two such, and
	// the servers could not know that three of those five can't.
	c.mayHaveFive = c.mayHaveFive || replicas == 5 || w.mix.Replicas == 5
	if c.askedThree = c.askedThree || replicas == 3; c.askedThree && c.mayHaveFive {
		if slices.ContainsFunc(w.machines, func(m *machine) bool { return m.disk.lost }) && !c.mayShrink {
			return
		}
		c.mayShrink = true
	}
	p.run(func() {
		c.asked, c.open, c.last = c.asked+1, c.open+1, 0
		number, alone := c.asked, c.open == 1
		w.logf(p.machine, "asked for %d copies", replicas)
		p.node.Operator().SetReplicas(replicas, 3*time.Second, func(err error) {
			if p.dead {
				return
			}
			w.logf(p.machine, "the change to %d copies ends: %v", replicas, err)
			c.open--
			c.uncertain = c.uncertain || err != nil && !errors.Is(err, node.ErrReplicasRefused)
			w.markIf(errors.Is(err, node.ErrReplicasOverruled), "a change of copies is overruled")
			if err != nil {
				return
			}
			w.mark(fmt.Sprintf("changed to %d copies", replicas))
			if held := p.disk.clusterConfig.Replication; held.Version > c.confirmed.Version {
				c.confirmed = held
			}
			if alone && number == c.asked && !c.uncertain {
				c.last = replicas
			}
		})
	})
}

// noteRemoval counts a proposal with a member fewer among the configurations that may
// yet be active. Other proposals are noted when their newcomer consents, and this has none.
func (t *truth) noteRemoval(epoch quorum.Epoch, members []quorum.ServerID) {
	current := t.configs[len(t.configs)-1]
	known := slices.ContainsFunc(t.proposals, func(c quorum.Config) bool { return slices.Equal(c.Members, members) })
	if epoch == (quorum.View{Current: current}).Epoch() && len(members) < len(current.Members) && !known {
		t.proposals = append(t.proposals, quorum.Config{Members: members})
	}
}

// noteLostReplicas follows the loss of a majority, which may have been alone in knowing of a change.
func (w *world) noteLostReplicas() {
	c := &w.replicaChanges
	knows := func(m *machine) bool {
		return !m.draining && m.disk.sound() && m.disk.clusterConfig.Replication.Version >= c.confirmed.Version
	}
	if !slices.ContainsFunc(w.machines, knows) {
		c.confirmed, c.last, c.uncertain = node.Replication{}, 0, true
	}
}

// wrongReplicas says what keeps every server from wanting the confirmed number of
// copies, and every shard from having it.
func (w *world) wrongReplicas() string {
	want, c := w.machines[0].disk.clusterConfig, w.replicaChanges
	for _, m := range w.machines {
		if have := m.disk.clusterConfig; have.Replication != want.Replication {
			return fmt.Sprintf("%v has %+v, and %v has %+v", m, have.Replication, w.machines[0], want.Replication)
		}
	}
	if want.Replication.Version < c.confirmed.Version || c.last != 0 && want.Copies() != c.last {
		return fmt.Sprintf("the servers want %+v, and a confirmed change is lost: %+v", want.Replication, c)
	}
	for s, t := range w.chains {
		if len(t.installed.Members) != want.Copies() {
			return fmt.Sprintf("shard %d has %d members, not %d", s, len(t.installed.Members), want.Copies())
		}
	}
	return ""
}
