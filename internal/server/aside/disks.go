// Package aside keeps the disks that a server has set aside, until its cluster has all that they had.
//
// Invariant: a set-aside disk is deleted only by the cluster that it was in, when every shard has all
// its copies on other servers, and each of its objects can be read there (vouch.go). If room is short, it goes shard by shard (shrink.go).
// A drain of its folder waits for all the copies, except that copies of shards without a majority are handed on instead (needed.go).
package aside

import (
	"context"
	"errors"
	"log/slog"
	"slices"

	"github.com/theseus-mem/theseus/internal/core/node"
	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/reconfig"
	"github.com/theseus-mem/theseus/internal/core/rescue"
	"github.com/theseus-mem/theseus/internal/store"
)

// Host is the running server beside which the disks lie.
type Host interface {
	// ClusterIn decodes a disk's records. What is damaged comes back as zero.
	ClusterIn(records map[string][]byte) (node.ClusterConfig, node.SavedCatalogue)
	// Event runs f in a turn of the engine, and waits for it. It reports false if the server has stopped.
	Event(f func()) bool
	// Post is Event without the wait.
	Post(f func())
	// Pace waits until so many bytes of background work may be done.
	Pace(bytes int)
	// RoomChanged says that files have been written or deleted.
	RoomChanged()

	// The rest run in a turn of the engine.

	Node() *node.Node
	ID() quorum.ServerID
	Cluster() uint64
	// Cramped reports whether the server is short of disk.
	Cramped() bool
	Suspects(peer quorum.ServerID) bool
}

// Disks is all of one server's set-aside disks. The zero value has none.
type Disks struct {
	host Host
	life context.Context
	log  *slog.Logger
	opts store.Options // of the server's own disk
	all  []*disk       // as at the start; the node numbers them from 1
}

// New takes the options of the server's own disk. life ends when the server stops.
func New(life context.Context, host Host, opts store.Options, log *slog.Logger) Disks {
	return Disks{host: host, life: life, log: log, opts: opts}
}

// Survey comes first. It lists the copies on the set-aside disks, and their cluster, for the node. A disk that
// can't be read must not keep the new server from starting.
func (s *Disks) Survey(disks []store.SetAsideDisk) (copies map[quorum.Shard][]rescue.SetAsideCopy, former *node.FormerCluster) {
	copies = map[quorum.Shard][]rescue.SetAsideCopy{}
	for _, found := range disks {
		d := &disk{SetAsideDisk: found, opts: s.opts}
		d.opts.Dir = d.Dir
		s.all = append(s.all, d)
		if err := d.open(); err != nil {
			d.surveyed = errors.Is(err, store.ErrDamaged) // then there is nothing to hand on
			s.log.Error("can't read a disk that was set aside; 'theseus recover' won't use it", "folder", d.Dir, "error", err)
			continue
		}
		config, saved := s.host.ClusterIn(d.remains.Records())
		spaces := saved.Table(len(config.Layout))
		if former == nil && config.Started && len(d.names) > 0 {
			former = &node.FormerCluster{Config: config, Catalogue: saved.Encode()}
		}
		if d.cluster = config.Cluster(); former != nil && former.Config.ID == d.cluster {
			shards := len(config.Layout)
			if slices.Equal(former.Catalogue, saved.Encode()) {
				shards = spaces.Shards()
			}
			for shard := range quorum.Shard(shards) {
				if view := d.record(shard).View; view.Epoch() != 0 {
					former.Views = append(former.Views, node.ShardView{Shard: shard, View: view})
				}
			}
		}
		for shard := range d.names {
			d.unvouched = append(d.unvouched, shard)
			var spaceID uint32
			if sp := spaces.OfShard(int(shard)); sp != nil && config.Started {
				spaceID = saved.ID(sp.Number)
			}
			copies[shard] = append(copies[shard], rescue.SetAsideCopy{
				Disk: uint64(len(s.all)), Former: d.ID, Cluster: config.Cluster(), Space: spaceID, AsOf: d.record(shard).AsOf(d.ID),
				GaveWay: d.record(shard).GaveWay,
			})
		}
		d.surveyed = true
		d.close()
	}
	return copies, former
}

// kept lists the set-aside disks that have not been deleted.
func (s *Disks) kept() []*disk {
	return slices.DeleteFunc(slices.Clone(s.all), func(d *disk) bool { return d.deleted.Load() })
}

// Kept counts the disks that have not been deleted.
func (s *Disks) Kept() int { return len(s.kept()) }

// Clusters has the id of each disk's cluster, or zero where that is unknown.
func (s *Disks) Clusters() (ids []uint64) {
	for _, d := range s.all {
		ids = append(ids, d.cluster)
	}
	return ids
}

// Unread lists the folders of the disks that may have writes which can't be read.
func (s *Disks) Unread() (folders []string) {
	for _, d := range s.kept() {
		if d.hides.Load() || !d.surveyed {
			folders = append(folders, d.Dir)
		}
	}
	return folders
}

// Page reads a disk's objects beyond after. A number that no disk has gives an empty page.
func (s *Disks) Page(number uint64, shard quorum.Shard, after string) (reconfig.Page, error) {
	if number > uint64(len(s.all)) {
		return reconfig.Page{}, nil
	}
	return s.all[number-1].page(shard, after)
}

// Close releases the disks for good.
func (s *Disks) Close() {
	for _, d := range s.all {
		d.release()
	}
}
