package engine

import (
	"time"

	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/core/node"
	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/reconfig"
	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/core/rollback"
	"github.com/theseus-mem/theseus/internal/plant"
)

// World is all that is outside an engine. No method blocks, and each is called within a turn unless it says otherwise.
type World interface {
	node.Surroundings // whose Now reads the clock each time
	node.FiniteDisk
	node.SharedDisk
	Driver

	// SendFrame copies the encoding of e, which is head and then body, to a link. It reports false if that was certainly not sent.
	SendFrame(to quorum.ServerID, e node.Envelope, head, body []byte) bool
	// LoadCached reads a version into a buffer of bufpool's, which is then the engine's, if that needs no wait for the disk. A helper may call it.
	LoadCached(shard quorum.Shard, name string) (v register.Version, ok bool)
	// LoadSlowly is node.Host.Load for the others.
	LoadSlowly(shard quorum.Shard, name string, done func(register.Version))
	// Ended is told of each call that the node has answered.
	Ended(Outcome)
}

// Driver runs an engine's turns, one at a time.
type Driver interface {
	// Stopped may be called from anywhere. Once it has reported true it always does, and one more turn follows.
	Stopped() bool
	// Wake asks for another turn. It may be called from anywhere.
	Wake()
	// Post has f run in a turn, even if the server has stopped. It reports false if there will be no more turns. It may be called from anywhere.
	Post(f func()) bool
	// Helped reports whether the turns are short of time, so that work is worth giving to Help.
	Helped() bool
	// Help runs f on another core.
	Help(f func())

	// ClientsApart reports whether clients' connections are being served on another core.
	ClientsApart() bool
	// ClientsInTurnSince reports whether that core is still in a turn that began before t.
	ClientsInTurnSince(t time.Duration) bool
	// PostToClients runs f there, or anywhere else. It never drops f.
	PostToClients(f func())
}

// Outcome is how a call ended, for the server's figures.
type Outcome struct {
	Op     api.Op
	Name   string
	Status register.Status
	Took   time.Duration
	Waited bool // for a change, so Took is no latency
}

// host is the engine as its node sees it.
type host struct {
	World
	*Engine
}

func (h host) Now() time.Duration { return h.now }

func (h host) Send(to quorum.ServerID, e node.Envelope) bool {
	if h.Stopped() {
		return false
	}
	head, body := h.codec.Encode(e)
	return h.SendFrame(to, e, head, body)
}

func (h host) Put(shard quorum.Shard, name string, v register.Version) uint64 {
	h.wrote = h.wrote || plant.Bug != "a turn's puts make no commit"
	return h.World.Put(shard, name, v)
}

func (h host) Alias(shard quorum.Shard, name, of string) uint64 {
	return h.Changed(h.World.Alias(shard, name, of))
}

func (h host) Remove(shard quorum.Shard, name string) uint64 {
	return h.Changed(h.World.Remove(shard, name))
}

func (h host) DropObjects(shard quorum.Shard) uint64 { return h.Changed(h.World.DropObjects(shard)) }

func (h host) SaveRecord(shard quorum.Shard, r reconfig.Record) uint64 {
	return h.Changed(h.World.SaveRecord(shard, r))
}

func (h host) SaveClusterConfig(c node.ClusterConfig) uint64 {
	return h.Changed(h.World.SaveClusterConfig(c))
}

func (h host) SaveCatalogue(c node.SavedCatalogue) uint64 { return h.Changed(h.World.SaveCatalogue(c)) }
func (h host) SaveLedger(l rollback.Ledger) uint64        { return h.Changed(h.World.SaveLedger(l)) }
func (h host) SaveTimeBound(time uint64) uint64           { return h.Changed(h.World.SaveTimeBound(time)) }
