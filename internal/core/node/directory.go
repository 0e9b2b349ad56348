package node

import (
	"slices"
	"time"

	"github.com/theseus-mem/theseus/internal/core/placement"
	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/rescue"
	"github.com/theseus-mem/theseus/internal/core/timing"
	"github.com/theseus-mem/theseus/internal/plant"
)

const (
	rumourFanout = 3
	// standInFanout hurries the news of a swap, since relays are still sending to the dead member.
	standInFanout    = 8
	leastGossipPeers = 10
)

// directory spreads every shard's newest view to every server. A server that was
// away therefore jumps straight to the newest view, and never needs a retired
// server to point the way.
//
// It is an epidemic protocol with the usual two halves. A new view is pushed to a
// few peers as a rumour. Now and then two servers also compare a checksum of
// their directories, to find what the rumours missed.
type directory struct {
	*env
	waits      *waits
	cataloguer *cataloguer
	keepers    *keepers

	rumours    []quorum.Shard // whose views have changed since the last tick
	sum        uint64         // see checksum; zero if it must be worked out again
	compareAt  time.Duration  // no comparison starts before this
	comparedAt time.Duration
	entered    uint64 // changes of view, for the metrics
}

func (d *directory) viewChanged(id quorum.Shard) {
	d.rumours = append(d.rumours, id)
	d.sum = 0
	d.entered++
}

// spacesChanged is for a new catalogue. Peers may have newer views of its shards than their first.
func (d *directory) spacesChanged() {
	d.sum = 0
	d.compareSoon()
}

// inCommon counts the shards, from the first, whose numbers mean the same to this server as to g's sender.
func (d *directory) inCommon(g *Gossip) int {
	if g.Catalogue != d.cataloguer.sum {
		return len(d.shards.config.Layout)
	}
	return len(d.shards.all)
}

// compareSoon is for when this server may have been away, and have missed views.
func (d *directory) compareSoon() { d.compareAt = 0 }

// gossip sends the rumours, and starts a comparison if one is due. Comparisons
// are more frequent while the cluster is changing.
func (d *directory) gossip(changing bool) {
	now := d.Now()
	compare := now >= d.compareAt && (changing || now-d.comparedAt >= timing.IdleCompare)
	if len(d.rumours) == 0 && !compare {
		return
	}
	peers := d.gossipPeers()
	if len(d.rumours) > 0 {
		slices.Sort(d.rumours)
		news, fanout := &Gossip{}, rumourFanout
		for _, id := range slices.Compact(d.rumours) {
			view := d.shards.all[id].View()
			news.Views = append(news.Views, ShardView{id, view})
			if !view.Joint() && len(view.Current.StandIns) > 0 {
				fanout = standInFanout
			}
		}
		d.rumours = d.rumours[:0]
		for _, id := range peers[:min(fanout, len(peers))] {
			d.send(id, news)
		}
	}
	if !compare {
		return
	}
	d.comparedAt, d.compareAt = now, now+d.jitter(timing.IdleTick*2/3)
	// Sometimes compare with any server at all. Otherwise a group of servers that
	// share shards only with each other would never hear from the rest.
	running := d.members.running
	if others := len(running) - 1; others > 0 && (len(peers) < rumourFanout || d.rand.IntN(8) == 0) {
		m := running[d.rand.IntN(others)]
		if m.ID == d.id {
			m = running[others]
		}
		peers = []quorum.ServerID{m.ID}
	}
	if len(peers) > 0 {
		d.send(peers[0], &Gossip{Sum: d.checksum(), Absences: d.members.absences()})
	}
}

func (d *directory) send(to quorum.ServerID, g *Gossip) {
	g.Replication, g.DigestKey, g.Catalogue = d.shards.config.Replication, d.shards.config.DigestKey, d.cataloguer.sum
	g.OldRecoveries = d.recoveries.ifOld(d.Now())
	d.host.Send(to, Envelope{Body: g})
}

// gossipPeers lists, in random order, the servers that share a shard with this
// one. Only if those are too few does it take any server with an open link, since
// gossip keeps a link from ever closing.
func (d *directory) gossipPeers() []quorum.ServerID {
	peers := d.shards.members(anyShard)
	if len(peers) > 0 && len(peers) <= leastGossipPeers {
		d.addFingers(&peers)
	}
	unfit := func(id quorum.ServerID) bool { return id == d.id || d.members.peer(id).Suspect }
	if peers = slices.DeleteFunc(peers, unfit); len(peers) <= rumourFanout {
		peers = slices.DeleteFunc(d.host.Linked(), func(id quorum.ServerID) bool { return d.host.Peer(id).Suspect })
	}
	d.rand.Shuffle(len(peers), func(i, j int) { peers[i], peers[j] = peers[j], peers[i] })
	return peers
}

// addFingers adds a few fixed servers from around the ring of ids, as Chord does.
// Narrow placement leaves a server few peers, who may be peers only of each other,
// and a rumour would then never get beyond them.
func (d *directory) addFingers(peers *quorum.Set) {
	running := d.members.running
	self := max(0, slices.IndexFunc(running, func(m Member) bool { return m.ID == d.id }))
	for distance := 1; distance < len(running) && len(running) > leastGossipPeers; distance *= 3 {
		peers.Add(running[(self+distance)%len(running)].ID)
	}
}

// receive reports whether g shows that this server now has all of its sender's views.
func (d *directory) receive(from quorum.ServerID, g *Gossip) (caughtUp bool) {
	d.learn(g.Views, d.inCommon(g))
	if plant.Bug == "views are taken from any catalogue" {
		d.learn(g.Views, len(d.shards.all))
	}
	d.members.noteAbsences(g.Absences)
	if g.Catalogue != d.cataloguer.sum {
		if g.Sum != 0 || len(g.Epochs)+len(g.Views) > 0 {
			d.cataloguer.offer(from)
		}
		return false
	}
	d.recoveries.hear(g.OldRecoveries, d.Now())
	reply := &Gossip{}
	if g.Sum != 0 {
		reply.Absences = d.members.absences()
	}
	behind := g.Sum != 0 && g.Sum != d.checksum()
	if len(g.Epochs) == len(d.shards.all) {
		reply.Views = d.viewsBeyond(g.Epochs)
		behind = d.lacksAnyOf(g.Epochs)
		caughtUp = !behind
	}
	if behind || g.Sum != 0 && len(g.Epochs) > 0 {
		reply.Epochs, reply.Strays, reply.Amnesia = d.epochs(), rescue.Strays(d.shards.heldRescue()), d.shards.amnesia()
		reply.Wait, reply.Counted = d.waits.own(), g.Census.Round
		if g.Census.Round != 0 {
			reply.Keepers = d.keepers.absent()
		}
	}
	if len(reply.Epochs)+len(reply.Views)+len(reply.Absences) > 0 || g.Sum != 0 && g.OldRecoveries == 0 && d.recoveries.ifOld(d.Now()) != 0 {
		d.send(from, reply)
	}
	return caughtUp
}

// askForViews asks a peer for its newer views, and for its epochs as proof that there are no more.
func (d *directory) askForViews(peer quorum.ServerID) { d.askInCensus(peer, Census{}) }

func (d *directory) askInCensus(peer quorum.ServerID, c Census) {
	d.send(peer, &Gossip{Census: c, Sum: d.checksum(), Epochs: d.epochs(), Strays: rescue.Strays(d.shards.heldRescue()), Amnesia: d.shards.amnesia(), Wait: d.waits.own()})
}

// askForCluster is for a server that has no directory yet. It asks a server that
// is serving for the cluster config and all the views.
func (d *directory) askForCluster() {
	serving := slices.DeleteFunc(slices.Clone(d.members.running), func(m Member) bool { return m.ID == d.id || !m.State.Up() || m.Cluster == 0 })
	if len(serving) == 0 || d.Now() < d.compareAt {
		return
	}
	d.rand.Shuffle(len(serving), func(i, j int) { serving[i], serving[j] = serving[j], serving[i] })
	// A server that is leaving may not have the cluster config itself, so only live neighbours are preferred.
	// They get one try. One that can't send so large an answer would otherwise be asked for ever.
	near := max(0, slices.IndexFunc(serving, func(m Member) bool {
		return d.compareAt == 0 && m.State == placement.Live && m.Region == d.region && !d.members.peer(m.ID).Suspect
	}))
	d.host.Send(serving[near].ID, Envelope{Body: &Bootstrap{Ask: true}})
	d.compareAt = d.Now() + timing.IdleTick/2
}

func (d *directory) epochs() []quorum.Epoch {
	epochs := make([]quorum.Epoch, len(d.shards.all))
	for i, view := range d.shards.everyView() {
		epochs[i] = view.Epoch()
	}
	return epochs
}

func (d *directory) learn(views []ShardView, shards int) {
	for _, v := range views {
		if int(v.Shard) < shards {
			d.shards.all[v.Shard].Learn(v.View)
		}
	}
}

// learnQuietly is learn for views that the rest of the cluster has already.
func (d *directory) learnQuietly(views []ShardView) {
	d.learn(views, len(d.shards.all))
	d.rumours = nil
}

// viewsBeyond lists the views that are newer than epochs, or all if that is nil.
func (d *directory) viewsBeyond(epochs []quorum.Epoch) (views []ShardView) {
	for i, view := range d.shards.everyView() {
		if epochs == nil || view.Epoch() > epochs[i] {
			views = append(views, ShardView{quorum.Shard(i), view})
		}
	}
	return views
}

func (d *directory) lacksAnyOf(epochs []quorum.Epoch) bool {
	for i, view := range d.shards.everyView() {
		if view.Epoch() < epochs[i] {
			return true
		}
	}
	return false
}

// checksum hashes every shard's epoch. It is never zero.
func (d *directory) checksum() uint64 {
	if d.sum == 0 {
		for _, view := range d.shards.everyView() {
			d.sum = quorum.Mix(d.sum+uint64(view.Epoch())) | 1
		}
	}
	return d.sum
}
