package node

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/theseus-mem/theseus/internal/core/paxos"
	"github.com/theseus-mem/theseus/internal/core/placement"
	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/region"
	"github.com/theseus-mem/theseus/internal/core/space"
	"github.com/theseus-mem/theseus/internal/core/timing"
	"github.com/theseus-mem/theseus/internal/plant"
)

// Errors of Init. After either, it has started nothing.
var (
	ErrInitialised     = errors.New("the cluster is already initialised")
	ErrCannotBootstrap = errors.New("cannot initialise")
)

// bootstrap creates a cluster, by single-decree Paxos on the cluster config. There
// is no membership yet to take a majority of, so the proposer's quorum is every
// server that it can see. The acceptor's state is shardTable.config.
//
// Invariant: two Inits that see any server in common start the same cluster. An
// Init that fails can therefore be run again, at any server.
type bootstrap struct {
	*env
	self     *Node     // takes its messages to itself
	proposal *proposal // nil unless an Init is under way here
}

// proposal is the proposer's state.
type proposal struct {
	paxos.Proposer[ClusterConfig] // once its Value has Started, the voters are being told of it
	voters, told                  quorum.Set
	deadline                      time.Duration
	done                          func(error)
}

// Init creates a cluster on the servers that are waiting. If one of them has
// accepted the config of an earlier Init, it starts that cluster instead. The list is the default space's, and may be empty.
func (n *Operator) Init(replicas, shards int, list space.Regions, timeout time.Duration, done func(error)) {
	defer n.finishEvent()
	b := n.bootstrap
	config, err := b.draft(replicas, shards, list.Sorted())
	if err != nil {
		done(err)
		return
	}
	p := &proposal{voters: quorum.Set{b.id}, deadline: b.Now() + timeout, done: done}
	for _, m := range b.members.running {
		p.voters.Add(m.ID)
	}
	b.proposal = p
	b.prepare(p, config)
	b.retryLater(p)
}

func (b *bootstrap) draft(replicas, shards int, list space.Regions) (ClusterConfig, error) {
	switch {
	case b.shards.config.Started || slices.ContainsFunc(b.members.running, func(m Member) bool { return m.Cluster != 0 }):
		return ClusterConfig{}, ErrInitialised
	case b.proposal != nil:
		return ClusterConfig{}, fmt.Errorf("%w: another init is under way", ErrCannotBootstrap)
	case replicas != 3 && replicas != 5:
		return ClusterConfig{}, fmt.Errorf("%w: an object has 3 or 5 copies, not %d", ErrCannotBootstrap, replicas)
	case shards < 1 || shards > MaxShards:
		return ClusterConfig{}, fmt.Errorf("%w: a cluster has 1 to %d shards, not %d", ErrCannotBootstrap, MaxShards, shards)
	}
	c := ClusterConfig{Replicas: replicas, Replication: Replication{Regions: list}, DigestKey: b.secret}
	var founders []placement.Server
	var regions []string
	for _, m := range b.members.running {
		if m.State == placement.Waiting {
			c.Founders = append(c.Founders, m.ID)
			founders = append(founders, placement.Server{ID: m.ID, Region: m.Region, Zone: m.Zone, Machine: m.Machine, OlderPlanner: m.OlderPlanner})
			regions = append(regions, m.Region)
		}
	}
	if len(founders) < replicas {
		return ClusterConfig{}, fmt.Errorf("%w: %d copies need %d servers, and %d are up; check their --join", ErrCannotBootstrap, replicas, replicas, len(founders))
	}
	slices.Sort(regions)
	if one, other, found := region.Clash(regions); found {
		return ClusterConfig{}, fmt.Errorf("%w: the regions %+q and %+q differ only in case or stray characters; correct --region where it is wrong, and restart those servers", ErrCannotBootstrap, one, other)
	}
	if err := b.members.checkList(list); err != nil {
		return ClusterConfig{}, fmt.Errorf("%w: %w", ErrCannotBootstrap, err)
	}
	c.ID, c.Regions, c.Layout = b.rand.Uint64()|1, len(slices.Compact(regions)), placement.Layout(founders, space.Space{Shards: shards, Regions: list}, replicas)
	c.Placed = placedOf(founders)
	if plant.Bug == "the digest key is the cluster's id" {
		c.DigestKey = [2]uint64{c.ID}
	}
	return c, nil
}

func (b *bootstrap) prepare(p *proposal, c ClusterConfig) {
	p.Proposer = p.Next(b.boot, b.shards.config.Promised, c)
	b.askSilent(p)
}

// askSilent sends the current phase's message to the voters that haven't answered it.
func (b *bootstrap) askSilent(p *proposal) {
	m := &Bootstrap{Ballot: p.Ballot}
	if p.Prepared {
		m.ClusterConfig = new(p.Value)
	}
	for _, id := range p.silent() {
		b.send(id, m)
	}
}

func (p *proposal) silent() quorum.Set {
	answered := p.Promises
	if p.Value.Started {
		answered = p.told
	} else if p.Prepared {
		answered = p.Acceptances
	}
	return slices.DeleteFunc(slices.Clone(p.voters), answered.Has)
}

func (b *bootstrap) send(to quorum.ServerID, m *Bootstrap) {
	if to == b.id {
		b.After(0, func() { b.self.receiveBootstrap(to, m) })
	} else {
		b.host.Send(to, Envelope{Body: m})
	}
}

// retryLater asks again until the proposal ends or time is up. The jitter lets one of two rivals win.
// Each question and each answer carries the whole layout, so many voters are given longer, or repeats would crowd out their answers.
func (b *bootstrap) retryLater(p *proposal) {
	b.After(min(b.jitter(timing.Retry*time.Duration(1+len(p.silent())/(UsualFleet+1))), p.deadline-b.Now()), func() {
		switch late := b.Now() >= p.deadline; {
		case b.proposal != p:
			return
		case late && p.Value.Started:
			b.end(fmt.Errorf("the cluster has started, but servers %v have not said that they know", someOf(p.silent())))
			return
		case late:
			b.end(fmt.Errorf("servers %v did not agree in time; run init again", someOf(p.silent())))
			return
		case !p.Value.Started && p.Outbid(p.Ballot):
			b.prepare(p, p.Value)
		default:
			b.askSilent(p)
		}
		b.retryLater(p)
	})
}

// someOf names few enough servers for one line.
func someOf(ids quorum.Set) string {
	const most = 8
	if len(ids) <= most {
		return fmt.Sprint(ids)
	}
	return fmt.Sprintf("%v and %d more", ids[:most], len(ids)-most)
}

// vote is the acceptor. It promises to ignore ballots below this one, and accepts the
// proposed config if there is one. Its answer is its whole state, once that is durable.
func (b *bootstrap) vote(proposer quorum.ServerID, ballot paxos.Ballot, proposed *ClusterConfig) {
	accept := proposed != nil && !proposed.Started
	if acceptor := b.shards.config.Acceptor; !b.shards.config.Started && acceptor.Vote(ballot, accept) {
		if accept {
			b.shards.config = *proposed
		}
		b.shards.config.Acceptor = acceptor
		b.wrote(b.host.SaveClusterConfig(b.shards.config))
	}
	held := b.shards.config
	answer := func() { b.send(proposer, &Bootstrap{ClusterConfig: &held}) }
	if plant.Bug == "a founder answers before the sync" {
		b.After(0, answer)
		return
	}
	b.AfterSync(answer)
}

// count is the proposer. It takes in what a voter has on its disk.
func (b *bootstrap) count(from quorum.ServerID, held ClusterConfig) {
	p := b.proposal
	if p == nil || !p.voters.Has(from) {
		return
	}
	p.Outbid(held.Promised)
	switch {
	case p.Value.Started && held.Started && held.ID == p.Value.ID:
		// Once a majority of every shard knows that the cluster has started, that
		// knowledge survives any losses that the shards themselves survive.
		if p.told.Add(from); p.told.Has(b.id) && p.Value.carriedBy(p.told) {
			b.end(nil)
		}
	case p.Value.Started:
	case plant.Bug == "an init ignores the cluster config that was accepted" && p.Promise(from, held.Promised, paxos.Ballot{}, held):
		if len(p.silent()) == 0 {
			b.askToAccept(p)
		}
	case p.Promise(from, held.Promised, held.Accepted, held) && len(p.silent()) == 0:
		b.askToAccept(p)
	case p.Prepared && p.Accept(from, held.Accepted) && len(p.silent()) == 0:
		p.Value.Started = true
		b.askSilent(p)
	}
}

func (b *bootstrap) askToAccept(p *proposal) {
	p.Value.Absent = slices.DeleteFunc(slices.Clone(p.Value.Founders), p.voters.Has)
	if !p.Value.carriedBy(p.voters) {
		b.end(fmt.Errorf("%w: an earlier init counted on servers %v, and too many are away; bring them back, or wipe the others",
			ErrCannotBootstrap, p.Value.Absent))
		return
	}
	p.Prepared = true
	b.askSilent(p)
}

// clusterStarted ends an Init that another one has overtaken.
func (b *bootstrap) clusterStarted(id uint64) {
	if p := b.proposal; p != nil && (!p.Value.Started || p.Value.ID != id) {
		b.end(ErrInitialised)
	}
}

func (b *bootstrap) end(err error) {
	p := b.proposal
	b.proposal = nil
	p.done(err)
}
