package node

import (
	"cmp"
	"slices"

	"github.com/theseus-mem/theseus/internal/core/paxos"
	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/reconfig"
	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/core/rescue"
	"github.com/theseus-mem/theseus/internal/core/rollback"
	"github.com/theseus-mem/theseus/internal/core/space"
	"github.com/theseus-mem/theseus/internal/plant"
)

// What a cluster may be created with.
const (
	DefaultReplicas = 3
	DefaultShards   = 2048
	MaxShards       = space.MaxAllShards
)

// ClusterConfig is what a cluster was created with. Until it has Started, it is
// only this server's state as a Paxos acceptor in a bootstrap. Once it has
// Started, only its Replication, DigestKey, Placed, Absences, Keepers and Recoveries change.
type ClusterConfig struct {
	ID       uint64 // zero if no proposal has been accepted
	Replicas int
	Regions  int
	Founders []quorum.ServerID   // the servers that Layout was made for
	Absent   []quorum.ServerID   // founders that were away when a later Init finished the work
	Layout   [][]quorum.ServerID // each shard's first members
	Started  bool                // every founder but the Absent has accepted it

	paxos.Acceptor

	Replication Replication // overrides Replicas, which stays the width of Layout; also has the default space's list

	DigestKey register.DigestKey // a secret of the servers; see digestkey.go

	Placed   []Placed  // where the members are, as far as this server knows; see placed.go
	Absences []Absence // since when some of them have been away; see absences.go

	Keepers []rescue.StrayCopy // that other servers have of shards without a quorum; see keepers.go

	Recoveries rollback.Recoveries // that this server follows; see rivals.go
}

// Copies is how many members each shard should have now.
func (c ClusterConfig) Copies() int { return cmp.Or(c.Replication.Replicas, c.Replicas) }

// Cluster is the id of the cluster if it has started, and otherwise zero.
func (c ClusterConfig) Cluster() uint64 {
	if !c.Started {
		return 0
	}
	return c.ID
}

// carriedBy reports whether servers include a majority of each shard's first members.
func (c ClusterConfig) carriedBy(servers quorum.Set) bool {
	return !slices.ContainsFunc(c.Layout, func(members []quorum.ServerID) bool {
		return !quorum.Config{Members: members}.Majority(servers.Has)
	})
}

// receiveBootstrap handles a step of a bootstrap, or a newcomer's request for the cluster config.
func (n *Node) receiveBootstrap(from quorum.ServerID, m *Bootstrap) {
	if m.ClusterConfig != nil && m.ClusterConfig.Started {
		n.startCluster(*m.ClusterConfig, m.Catalogue, m.Views)
	}
	switch {
	case m.Ask:
		if n.shards.started() {
			n.bootstrap.send(from, &Bootstrap{ClusterConfig: new(n.shards.config), Catalogue: n.cataloguer.encoded, Views: n.directory.viewsBeyond(nil), Regions: n.members.regions()})
		}
	case m.Ballot != paxos.Ballot{}:
		if n.mayVoteInInit() {
			n.bootstrap.vote(from, m.Ballot, m.ClusterConfig)
		}
	case m.ClusterConfig != nil:
		n.bootstrap.count(from, *m.ClusterConfig)
	}
}

// startCluster begins to serve a cluster, as a founder or as a later arrival.
func (n *Node) startCluster(c ClusterConfig, catalogue []byte, views []ShardView) {
	if n.shards.started() {
		return
	}
	id := n.id
	if n.shards.config.ID == 0 && slices.Contains(c.Founders, id) && !slices.Contains(c.Absent, id) {
		// This server accepted the config, yet its disk has no record of that.
		n.host.Reached(0, reconfig.Forgot)
		return
	}
	if slices.Contains(c.Founders, id) {
		n.members.clusterFounded()
	}
	records := n.found(c.Layout, true)
	c.Acceptor = paxos.Acceptor{}
	n.shards.config = c
	n.ensureDigestKey()
	n.wrote(n.host.SaveClusterConfig(n.shards.config)) // last, so that a config on the disk implies its records
	n.openShards(records, nil)
	n.cataloguer.adopt(catalogue)
	n.directory.learnQuietly(views)
	n.diskCheck.wakeShards()
	n.bootstrap.clusterStarted(c.ID)
}

// found saves the first records of the shards that are to follow those in the table.
func (n *Node) found(layout [][]quorum.ServerID, mayVote bool) map[quorum.Shard]reconfig.Record {
	records := make(map[quorum.Shard]reconfig.Record, len(layout))
	for i, members := range layout {
		r := reconfig.Record{View: quorum.View{Current: quorum.Config{Number: 1, Members: members}}}
		if r.View.Has(n.id) && mayVote {
			r.Since = 1
		} else if r.View.Has(n.id) {
			r, n.amnesia.over = reconfig.Amnesia(r.View), false
		}
		id := quorum.Shard(n.Status().Shards() + i)
		records[id] = r
		n.host.SaveRecord(id, r)
	}
	return records
}

// openShards brings the table up to date with the cluster config and the catalogue.
func (n *Node) openShards(records map[quorum.Shard]reconfig.Record, logs *VoteLogs) {
	known, layout := n.cataloguer.known, slices.Clone(n.shards.config.Layout)
	n.shards.spaces = known.Table(len(layout)).WithDefaultIn(n.shards.config.Replication.Regions)
	for _, e := range known.Entries {
		layout = append(layout, e.Layout...)
	}
	for i, s := range n.shards.all {
		s.space = n.shards.spaces.OfShard(i)
	}
	grows := n.Status().Shards() < len(layout)
	for i := n.Status().Shards(); i < len(layout); i++ {
		s := &shard{node: n, id: quorum.Shard(i), space: n.shards.spaces.OfShard(i)}
		s.spaceID = known.ID(s.space.Number)
		record := records[s.id]
		if record.View.Epoch() == 0 { // every shard has had a record since it was founded, so the disk has lost it
			record = reconfig.Amnesia(quorum.View{Current: quorum.Config{Number: 1, Members: layout[i]}})
			record.GaveWay = records[s.id].GaveWay
		}
		s.Shard = reconfig.NewShard(n.id, s, record)
		s.SetDigestKey(n.shards.config.DigestKey)
		s.noteRecovery(quorum.View{})
		if s.Copy() != nil && logs != nil {
			s.Copy().Log.Restore(logs.Records[s.id], logs.Forgotten)
		} else if s.Copy() != nil && n.diskCheck.restarted && plant.Bug != "a restart forgets the time bound" {
			// With no bound it has cast no vote, unless the disk has gone back, and then the catch-up makes up for that.
			s.Copy().Log.ForgotUntil(n.timeBound.atStart)
		}
		s.rescue = rescue.NewShard(s.id, n.id, s, s.Shard, s.setAsideCopies(), n.Status().Cluster())
		n.shards.add(s)
	}
	n.handoff.Shards = n.shards.rescue
	if grows && n.recovery != nil {
		n.restartCensus() // the census must cover the new shards
	}
	n.heartbeats.outdated = true
	n.host.SpacesChanged(n.shards.spaces)
	n.mover.replanSoon()
}
