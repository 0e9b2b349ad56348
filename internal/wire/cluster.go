package wire

import (
	"slices"
	"strings"

	"github.com/theseus-mem/theseus/internal/core/node"
	"github.com/theseus-mem/theseus/internal/core/paxos"
	"github.com/theseus-mem/theseus/internal/core/placement"
	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/reconfig"
	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/core/rescue"
	"github.com/theseus-mem/theseus/internal/core/rollback"
	"github.com/theseus-mem/theseus/internal/core/space"
	"github.com/theseus-mem/theseus/internal/wire/peerpb"
)

func encodeGossip(m *node.Gossip) message {
	p := &peerpb.Gossip{Sum: m.Sum, Epochs: convert[uint64](m.Epochs), Views: encodeViews(m.Views), Amnesia: encodeViews(m.Amnesia),
		Replication: encodeReplication(m.Replication), Ask: m.Ask, Answer: m.Answer, Catalogue: m.Catalogue, DigestKey: encodeDigestKey(m.DigestKey),
		Census: m.Census.Round, Exclusive: m.Census.Exclusive, Counted: m.Counted, OldRecoveries: m.OldRecoveries}
	if w := m.Wait; w != nil {
		p.Wait = &peerpb.Wait{Awaited: convert[uint64](w.For)}
		for _, s := range w.Shards {
			p.Wait.Shards = append(p.Wait.Shards, uint32(s))
		}
	}
	if m.Lag != nil {
		p.Lag = &peerpb.Lag{Shards: each(m.Lag.Shards, func(s quorum.Shard) uint32 { return uint32(s) })}
	}
	p.Absences = encodeAbsences(m.Absences)
	p.Strays, p.Keepers = each(m.Strays, encodeStray), each(m.Keepers, encodeStray)
	return p
}

func (d *decoder) gossip(b []byte) node.Envelope {
	var p peerpb.Gossip
	d.check(p.UnmarshalVTUnsafe(b))
	m := &node.Gossip{Sum: p.Sum, Epochs: convert[quorum.Epoch](p.Epochs), Views: d.views(p.Views), Amnesia: d.views(p.Amnesia),
		Replication: d.replication(p.Replication), Ask: p.Ask, Answer: p.Answer, Catalogue: p.Catalogue, DigestKey: d.digestKey(p.DigestKey),
		Census: node.Census{Round: p.Census, Exclusive: p.Exclusive}, Counted: p.Counted, OldRecoveries: p.OldRecoveries}
	if w := p.Wait; w != nil {
		m.Wait = &node.Wait{For: convert[quorum.ServerID](w.Awaited)}
		for _, s := range w.Shards {
			m.Wait.Shards = append(m.Wait.Shards, quorum.Shard(s))
		}
	}
	if p.Lag != nil {
		m.Lag = &node.Lag{Shards: each(p.Lag.Shards, func(s uint32) quorum.Shard { return quorum.Shard(s) })}
	}
	m.Absences = decodeAbsences(p.Absences)
	m.Strays, m.Keepers = each(p.Strays, decodeStray), each(p.Keepers, decodeStray)
	return node.Envelope{Body: m}
}

func encodeStray(c rescue.StrayCopy) *peerpb.StrayCopy {
	return &peerpb.StrayCopy{Shard: uint32(c.Shard), Server: uint64(c.Server), Disk: c.Disk, AsOf: c.AsOf, Sum: c.Sum, Orphan: c.Orphan}
}

func decodeStray(p *peerpb.StrayCopy) rescue.StrayCopy {
	source := reconfig.Source{Server: quorum.ServerID(p.Server), Disk: p.Disk}
	return rescue.StrayCopy{Shard: quorum.Shard(p.Shard), Source: source, AsOf: p.AsOf, Sum: p.Sum, Orphan: p.Orphan}
}

func encodeAbsences(absences []node.Absence) (p []*peerpb.Absence) {
	for _, a := range absences {
		p = append(p, &peerpb.Absence{Server: uint64(a.Server), Since: a.Since, Seen: a.Seen})
	}
	return p
}

func decodeAbsences(p []*peerpb.Absence) (absences []node.Absence) {
	for _, a := range p {
		absences = append(absences, node.Absence{Server: quorum.ServerID(a.Server), Since: a.Since, Seen: a.Seen})
	}
	return absences
}

func encodeReplication(r node.Replication) *peerpb.Replication {
	if r == (node.Replication{}) {
		return nil
	}
	return &peerpb.Replication{Replicas: uint32(r.Replicas), Version: r.Version, By: uint64(r.By), Promised: r.Promised, Regions: string(r.Regions), RegionsVersion: r.RegionsVersion}
}

func (d *decoder) replication(p *peerpb.Replication) node.Replication {
	if p == nil {
		return node.Replication{}
	}
	d.require(p.Replicas == 3 || p.Replicas == 5 || p.Replicas == 0 && p.Version == 0 && p.By == 0, "bad number of copies")
	regions := space.Regions(strings.Clone(p.Regions))
	d.check(regions.Check())
	return node.Replication{Replicas: int(p.Replicas), Version: p.Version, By: quorum.ServerID(p.By), Promised: p.Promised, Regions: regions, RegionsVersion: p.RegionsVersion}
}

func encodeDigestKey(key register.DigestKey) []uint64 {
	if key == (register.DigestKey{}) {
		return nil
	}
	return key[:]
}

func (d *decoder) digestKey(words []uint64) (key register.DigestKey) {
	d.require(len(words) == 0 || len(words) == len(key), "bad digest key")
	copy(key[:], words)
	return key
}

func encodeBootstrap(m *node.Bootstrap) message {
	p := &peerpb.Bootstrap{Ask: m.Ask, Views: encodeViews(m.Views), Ballot: encodeBallot(m.Ballot), Regions: m.Regions, Catalogue: m.Catalogue}
	if m.ClusterConfig != nil {
		p.ClusterConfig = encodeClusterConfig(*m.ClusterConfig)
	}
	return p
}

func (d *decoder) bootstrap(b []byte) node.Envelope {
	var p peerpb.Bootstrap
	d.check(p.UnmarshalVTUnsafe(b))
	m := &node.Bootstrap{Ask: p.Ask, Views: d.views(p.Views), Ballot: decodeBallot(p.Ballot), Regions: p.Regions, Catalogue: append([]byte(nil), p.Catalogue...)}
	if p.ClusterConfig != nil {
		m.ClusterConfig = new(d.clusterConfig(p.ClusterConfig))
	}
	return node.Envelope{Body: m}
}

func encodeViews(views []node.ShardView) (p []*peerpb.ShardView) {
	for _, v := range views {
		p = append(p, &peerpb.ShardView{Shard: uint32(v.Shard), View: encodeView(&v.View)})
	}
	return p
}

func (d *decoder) views(p []*peerpb.ShardView) (views []node.ShardView) {
	for _, v := range p {
		views = append(views, node.ShardView{Shard: quorum.Shard(v.Shard), View: d.view(v.View)})
	}
	return views
}

func encodeClusterConfig(c node.ClusterConfig) *peerpb.ClusterConfig {
	p := &peerpb.ClusterConfig{
		Id: c.ID, Replicas: uint32(c.Replicas), Regions: uint32(c.Regions), Founders: convert[uint64](c.Founders), Absent: convert[uint64](c.Absent),
		Started: c.Started, Promised: encodeBallot(c.Promised), Accepted: encodeBallot(c.Accepted), Replication: encodeReplication(c.Replication),
		DigestKey: encodeDigestKey(c.DigestKey),
	}
	p.Absences, p.Keepers = encodeAbsences(c.Absences), each(c.Keepers, encodeStray)
	for _, r := range c.Recoveries {
		p.Recoveries = append(p.Recoveries, &peerpb.ClusterConfig_Recovery{Top: r.Top, Id: r.ID, Spaces: r.Spaces})
	}
	for _, in := range c.Placed {
		p.Placed = append(p.Placed, &peerpb.ClusterConfig_Placed{Region: in.Region, Servers: convert[uint64](in.Servers), Machines: convert[uint32](in.Machines)})
	}
	for _, members := range c.Layout {
		for _, id := range members {
			p.Layout = append(p.Layout, uint32(slices.Index(c.Founders, id)))
		}
	}
	return p
}

func (d *decoder) clusterConfig(p *peerpb.ClusterConfig) node.ClusterConfig {
	if p.Id == 0 && !p.Started && p.Promised != nil {
		return node.ClusterConfig{Acceptor: paxos.Acceptor{Promised: decodeBallot(p.Promised)}}
	}
	c := node.ClusterConfig{
		ID: p.Id, Replicas: int(p.Replicas), Regions: int(p.Regions), Founders: convert[quorum.ServerID](p.Founders), Absent: convert[quorum.ServerID](p.Absent),
		Started: p.Started, Acceptor: paxos.Acceptor{Promised: decodeBallot(p.Promised), Accepted: decodeBallot(p.Accepted)}, Replication: d.replication(p.Replication),
		DigestKey: d.digestKey(p.DigestKey),
	}
	c.Absences, c.Keepers = decodeAbsences(p.Absences), each(p.Keepers, decodeStray)
	for _, r := range p.Recoveries {
		c.Recoveries = c.Recoveries.With(rollback.Recovery{Top: r.Top, ID: r.Id, Spaces: r.Spaces})
	}
	for _, in := range p.Placed {
		machines := make([]placement.Machine, len(in.Servers))
		copy(machines, convert[placement.Machine](in.Machines))
		c.Placed = append(c.Placed, node.Placed{Region: strings.Clone(in.Region), Servers: convert[quorum.ServerID](in.Servers), Machines: machines})
	}
	d.require(c.ID != 0 && c.Replicas > 0 && len(p.Layout) > 0 && len(p.Layout)%c.Replicas == 0 && len(p.Layout)/c.Replicas <= node.MaxShards, "bad cluster config")
	d.require(!slices.ContainsFunc(p.Layout, func(i uint32) bool { return int(i) >= len(p.Founders) }), "bad layout")
	if d.err != nil {
		return c
	}
	for indexes := range slices.Chunk(p.Layout, c.Replicas) {
		var ids []uint64
		for _, i := range indexes {
			ids = append(ids, p.Founders[i])
		}
		c.Layout = append(c.Layout, d.members(ids))
	}
	return c
}
