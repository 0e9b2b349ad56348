package server

import (
	"errors"
	"slices"
	"strings"
	"sync"

	"github.com/theseus-mem/theseus/internal/core/limits"
	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/reconfig"
	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/core/rescue"
	"github.com/theseus-mem/theseus/internal/store"
	"github.com/theseus-mem/theseus/internal/wire"
)

// salvageDisk reads one set-aside disk, for a recovery or for a drain of a shard that
// has lost its majority. That is seldom needed, so the disk is closed until then.
type salvageDisk struct {
	store.SetAsideDisk
	opts     store.Options
	surveyed bool // the node knows which shards it has; fixed once the server has started

	mu        sync.Mutex
	discarded bool
	remains   *store.Remains // nil while it is closed
	names     map[quorum.Shard][]string
}

// surveySetAside lists the copies on the set-aside disks, for the node. A disk that
// can't be read must not keep the new server from starting.
func (s *Server) surveySetAside() map[quorum.Shard][]rescue.SetAsideCopy {
	copies := map[quorum.Shard][]rescue.SetAsideCopy{}
	for _, disk := range s.setAside.list() {
		d := &salvageDisk{SetAsideDisk: disk, opts: s.cfg.storeOptions()}
		d.opts.Dir = disk.Dir
		s.salvageDisks = append(s.salvageDisks, d)
		if err := d.open(); err != nil {
			d.surveyed = errors.Is(err, store.ErrDamaged) // then there is nothing to hand on
			s.log.Error("can't read a disk that was set aside; 'theseus recover' won't use it", "folder", disk.Dir, "error", err)
			continue
		}
		config, _ := wire.DecodeClusterConfig(d.remains.Records()[clusterConfigKey]) // if it is damaged, the cluster is unknown
		for shard := range d.names {
			copies[shard] = append(copies[shard], rescue.SetAsideCopy{
				Disk: uint64(len(s.salvageDisks)), Former: disk.ID, Cluster: config.Cluster(), AsOf: d.record(shard).AsOf(disk.ID),
			})
		}
		d.surveyed = true
		d.close()
	}
	return copies
}

func (d *salvageDisk) open() (err error) {
	if d.remains != nil {
		return nil
	}
	if d.remains, err = store.OpenRemains(d.opts); err != nil {
		return err
	}
	d.names = map[quorum.Shard][]string{}
	d.remains.Entries(func(shard quorum.Shard, e register.Entry) { d.names[shard] = append(d.names[shard], e.Name) })
	return nil
}

func (d *salvageDisk) close() {
	if d.remains != nil {
		d.remains.Close()
	}
	d.remains, d.names = nil, nil
}

// record is zero if it is damaged, which ranks the copy as the oldest.
func (d *salvageDisk) record(shard quorum.Shard) reconfig.Record {
	r, err := wire.DecodeRecord(d.remains.Records()[store.ShardRecord(shard)])
	if err != nil {
		return reconfig.Record{}
	}
	return r
}

// page reads the objects beyond after, leaving out the damaged ones.
func (d *salvageDisk) page(shard quorum.Shard, after string) (page rescue.Page, err error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.discarded {
		return page, nil
	}
	if err := d.open(); err != nil {
		return page, err
	}
	record, most := d.record(shard), limits.Default
	page.AsOf, page.Horizon = record.AsOf(d.ID), record.Horizon
	next, found := slices.BinarySearchFunc(d.names[shard], after, strings.Compare)
	if found {
		next++
	}
	names := d.names[shard][next:]
	for bytes := 0; len(names) > 0 && len(page.Objects) < most.FetchNames && bytes < most.FetchBytes; names = names[1:] {
		page.Last = names[0]
		switch v, err := d.remains.Get(shard, page.Last); {
		case errors.Is(err, store.ErrBadValue):
		case err != nil:
			d.close() // a refusal by the system sticks until the disk is opened again
			return page, err
		default:
			page.Objects, bytes = append(page.Objects, reconfig.Object{Name: page.Last, Version: v}), bytes+len(v.Value.Data)
		}
	}
	page.More = len(names) > 0
	return page, nil
}

// release closes the disk for good, before it is deleted or the server stops.
func (d *salvageDisk) release() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.discarded = true
	d.close()
}

// LoadSetAside doesn't answer if the system refuses the read. An empty page would pass
// for the end of the copy, whereas silence makes the reader ask again.
func (h host) LoadSetAside(disk uint64, shard quorum.Shard, after string, done func(rescue.Page)) {
	h.queueLoad(h.bulkLoads, func() {
		var page rescue.Page
		var err error
		if disk <= uint64(len(h.salvageDisks)) {
			page, err = h.salvageDisks[disk-1].page(shard, after)
		}
		if err != nil {
			h.log.Warn("reading a disk that was set aside", "error", err)
			return
		}
		h.post(event{run: func() { h.node.Run(func() { done(page) }) }})
	})
}

// setAsideHoldsUpDrain counts the set-aside disks that a drain must wait for. It is
// setAsideNeeded without the shards that have lost their majority, since the node hands
// those copies on and counts them as Outstanding. It runs in a turn of the engine.
func (s *Server) setAsideHoldsUpDrain() (needed int) {
	disks := s.setAside.list()
	unread := func(d *salvageDisk) bool { return !d.surveyed && slices.Contains(disks, d.SetAsideDisk) }
	if len(disks) == 0 || !s.node.Ready() || slices.ContainsFunc(s.salvageDisks, unread) {
		return s.setAsideNeeded()
	}
	h := s.node.Health()
	for _, shard := range h.Lost {
		for _, id := range s.node.View(shard).Members() {
			h.Load[id]--
		}
	}
	h.Lost = nil
	for _, disk := range disks {
		if s.diskNeeded(h, disk) {
			needed++
		}
	}
	return needed
}
