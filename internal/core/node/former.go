package node

import (
	"slices"
	"time"

	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/reconfig"
	"github.com/theseus-mem/theseus/internal/core/rescue"
)

// resumeAfter is how long a server with a set-aside disk looks for a running cluster.
const resumeAfter = 10 * time.Second

// FormerCluster is what a set-aside disk knows of the cluster that it was in.
//
// If no running server is in that cluster, the disk may have the last copy of its data, and only
// a server of that cluster can recover it. So the server learns of the cluster from the disk, as it
// would have from a peer. It gets no vote by that: it is a newcomer, whose views may be old.
//
// Invariant: a server with objects on a set-aside disk has no part in founding a cluster.
type FormerCluster struct {
	Config    ClusterConfig
	Catalogue []byte // encoded
	Views     []ShardView
}

// resumeIfAlone is for a server that is in no cluster.
func (n *Node) resumeIfAlone() {
	inCluster := func(m Member) bool { return m.Cluster != 0 }
	if n.former != nil && n.Now()-n.members.deaths.since >= resumeAfter && !slices.ContainsFunc(n.members.running, inCluster) {
		n.startCluster(n.former.Config, n.former.Catalogue, n.former.Views)
	}
}

// mayVoteInInit reports whether to answer an Init's ballot. An answer that has the former cluster ends the Init.
func (n *Node) mayVoteInInit() bool {
	if n.former != nil {
		n.startCluster(n.former.Config, n.former.Catalogue, n.former.Views)
	}
	return n.shards.started() || len(n.setAside) == 0
}

// HandBack offers a version from a set-aside disk to the members of its shard. Only one
// that has its tag, and can't read its value, takes it.
func (n *Node) HandBack(shard quorum.Shard, o reconfig.Object) {
	defer n.finishEvent()
	s, m := n.shards.all[shard], &reconfig.Repairs{Objects: []reconfig.Object{o}}
	for _, id := range s.View().Members() {
		if id == n.id {
			s.Receive(id, s.View().Epoch(), m)
		} else {
			s.Tell(id, m)
		}
	}
}

// KnowsSetAside reports whether a set-aside disk's copy of a shard is of a space that this node knows.
func (n *Status) KnowsSetAside(disk uint64, shard quorum.Shard) bool {
	return int(shard) < n.Shards() && slices.ContainsFunc(n.shards.all[shard].setAsideCopies(), func(c rescue.SetAsideCopy) bool { return c.Disk == disk })
}

// setAsideCopies leaves out those of another space, which had this shard's number before a recovery.
func (s *shard) setAsideCopies() []rescue.SetAsideCopy {
	return slices.DeleteFunc(slices.Clone(s.node.setAside[s.id]), func(c rescue.SetAsideCopy) bool { return c.Space != 0 && c.Space != s.spaceID })
}
