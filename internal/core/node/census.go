package node

import (
	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/rescue"
	"github.com/theseus-mem/theseus/internal/plant"
)

// Census is a question to every running server, before a recovery merges or forces anything.
//
// Invariant: of two exclusive recoveries whose servers hear each other, one ends before the other's census does. Each needs
// the other's answer. The answer to the later question either has the earlier one's forced views, or means that it will force none.
type Census struct {
	Round     uint64 // an answer to an earlier one may be from before its sender was handed a copy
	Exclusive bool
}

// BeginRecovery starts a census. Salvage and Recover refuse until every running server has answered it.
func (n *Operator) BeginRecovery() {
	n.census.Exclusive = false
	n.node().restartCensus()
}

// ExcludeRivals follows BeginRecovery at once, if views are to be forced. Such a census ends any other like it.
func (n *Operator) ExcludeRivals() { n.census.Exclusive = true }

// EndRecovery drops the census, whether or not it has been used.
func (n *Operator) EndRecovery() { n.recovery, n.keepers.hearsay = nil, nil }

func (n *Node) restartCensus() {
	n.recovery = rescue.NewRecovery(n.id, n.members, n.shards.rescue)
	n.keepers.hearsay = map[rescue.StrayCopy]bool{}
	n.nextCensusRound()
}

func (n *Node) nextCensusRound() {
	boot, seq := n.unique()
	n.census.Round = boot + seq
}

// giveWayTo is told of another server's question before that is answered.
func (n *Node) giveWayTo(rival Census) {
	if rival.Exclusive && n.census.Exclusive && plant.Bug != "a recovery goes on beside a later one" {
		n.Operator().EndRecovery()
	}
}

// AskUnheard asks the servers that have not answered the census, and lists them. A server that
// has no cluster yet is waited for too. It is about to join, and may have a set-aside disk.
func (n *Operator) AskUnheard() (unheard []quorum.ServerID) {
	if n.recovery == nil {
		return nil
	}
	if n.recovery.RecountIfAnyHasLeft() {
		n.node().nextCensusRound()
	}
	for _, m := range n.members.running {
		if (m.Cluster == n.status().Cluster() || m.Cluster == 0) && n.recovery.Unheard(m.ID) {
			n.directory.askInCensus(m.ID, n.census)
			unheard = append(unheard, m.ID)
		}
	}
	return unheard
}
