package server

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/theseus-mem/theseus/internal/core/limits"
	"github.com/theseus-mem/theseus/internal/core/node"
	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/reconfig"
	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/core/rescue"
	"github.com/theseus-mem/theseus/internal/store"
	"github.com/theseus-mem/theseus/internal/wire"
)

// surveySetAside lists the copies on the set-aside disks, and their cluster, for the node. A disk that
// can't be read must not keep the new server from starting.
func (s *Server) surveySetAside(disks []store.SetAsideDisk) (copies map[quorum.Shard][]rescue.SetAsideCopy, former *node.FormerCluster) {
	copies = map[quorum.Shard][]rescue.SetAsideCopy{}
	for _, disk := range disks {
		d := &setAsideDisk{SetAsideDisk: disk, opts: s.cfg.storeOptions()}
		d.opts.Dir = disk.Dir
		s.setAside = append(s.setAside, d)
		if err := d.open(); err != nil {
			d.surveyed = errors.Is(err, store.ErrDamaged) // then there is nothing to hand on
			s.log.Error("can't read a disk that was set aside; 'theseus recover' won't use it", "folder", disk.Dir, "error", err)
			continue
		}
		config, _ := wire.DecodeClusterConfig(d.remains.Records()[clusterConfigKey]) // if it is damaged, the cluster is unknown
		saved, _ := wire.DecodeCatalogue(d.remains.Records()[catalogueKey])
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
				Disk: uint64(len(s.setAside)), Former: disk.ID, Cluster: config.Cluster(), Space: spaceID, AsOf: d.record(shard).AsOf(disk.ID),
				GaveWay: d.record(shard).GaveWay,
			})
		}
		d.surveyed = true
		d.close()
	}
	return copies, former
}

func (d *setAsideDisk) open() (err error) {
	if d.remains != nil {
		return nil
	}
	if d.remains, err = store.OpenRemains(d.opts); err != nil {
		return err
	}
	d.hides.Store(d.remains.MayHideCommits())
	d.names, d.openedAt = map[quorum.Shard][]string{}, time.Now()
	d.split.Store(d.remains.IsSplit())
	d.remains.Entries(func(shard quorum.Shard, e register.Entry) { d.names[shard] = append(d.names[shard], e.Name) })
	d.largest.Store(d.remains.LargestShard())
	return nil
}

func (d *setAsideDisk) close() {
	if d.remains != nil {
		d.remains.Close()
	}
	d.remains, d.names = nil, nil
}

// record is zero if it is damaged, which ranks the copy as the oldest.
func (d *setAsideDisk) record(shard quorum.Shard) reconfig.Record {
	r, err := wire.DecodeRecord(d.remains.Records()[store.ShardRecord(shard)])
	if err != nil {
		return reconfig.Record{}
	}
	return r
}

// errMayPass is for I/O errors that have only just begun.
var errMayPass = errors.New("it gives an I/O error, which may pass")

// outlasted is told of an I/O error, and reports whether the disk's first was so long ago that readers should wait no more.
func (d *setAsideDisk) outlasted() bool {
	if d.refusedAt.IsZero() {
		d.refusedAt = time.Now()
	}
	return time.Since(d.refusedAt) >= awaitSetAside
}

const (
	awaitSetAside  = 10 * time.Second // for an I/O error to pass
	reopenSetAside = time.Minute      // to look for commits that one has hidden
)

// page reads the objects beyond after. Those that it can't read are the page's Unread.
func (d *setAsideDisk) page(shard quorum.Shard, after string) (page reconfig.Page, err error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.released {
		return page, nil
	}
	if d.remains != nil && d.remains.MayHideCommits() && after == "" && time.Since(d.openedAt) > reopenSetAside {
		d.close()
	}
	if err := d.open(); err != nil {
		return page, err
	}
	if d.remains.MayHideCommits() && !d.outlasted() {
		d.close()
		return page, errMayPass
	}
	if d.remains.Dropped(shard) && !d.remains.MayHideCommits() {
		return page, nil
	}
	record, most := d.record(shard), limits.Default
	page.AsOf, page.Horizon = record.AsOf(d.ID), record.Horizon
	page.HasGaps = d.remains.HasGaps(shard) || record.View.Epoch() == 0
	next, found := slices.BinarySearchFunc(d.names[shard], after, strings.Compare)
	if found {
		next++
	}
	names := d.names[shard][next:]
	for bytes := 0; len(names) > 0 && len(page.Objects) < most.FetchNames && bytes < most.FetchBytes; names = names[1:] {
		page.After = names[0]
		v, err := d.remains.Get(shard, page.After)
		switch _, refused := errors.AsType[*store.UnreadableError](err); {
		case refused && !d.outlasted():
			return page, fmt.Errorf("object %q: %w", page.After, errMayPass)
		case refused || errors.Is(err, store.ErrBadValue):
			unread := register.Entry{Name: page.After, Tag: v.Tag, Damaged: !refused, Expires: v.Value.Expires}
			if page.Unread = append(page.Unread, unread); len(page.Unread)+len(page.Current) >= most.FetchNames {
				bytes = most.FetchBytes // the page is full
			}
		case err != nil:
			d.close() // a refusal by the system sticks until the disk is opened again
			return page, err
		default:
			page.Objects, bytes = append(page.Objects, reconfig.Object{Name: page.After, Version: v}), bytes+len(v.Value.Data)
			if page.HasGaps && d.remains.IsCurrent(shard, page.After) {
				page.Current = append(page.Current, page.After)
			}
		}
	}
	if page.More = len(names) > 0; !page.More && d.remains.MayHideCommits() {
		page.Unread = append(page.Unread, reconfig.Hidden)
	}
	return page, nil
}

// release closes the disk for good, before it is deleted or the server stops.
func (d *setAsideDisk) release() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.released = true
	d.close()
}

// LoadSetAside doesn't answer if the system refuses the read. An empty page would pass
// for the end of the copy, whereas silence makes the reader ask again.
func (h host) LoadSetAside(disk uint64, shard quorum.Shard, after string, done func(reconfig.Page)) {
	h.queueLoad(h.bulkLoads, func() {
		var page reconfig.Page
		var err error
		if disk <= uint64(len(h.setAside)) {
			page, err = h.setAside[disk-1].page(shard, after)
		}
		if err != nil {
			h.log.Warn("reading a disk that was set aside", "error", err)
			return
		}
		h.post(func() { h.node.Run(func() { done(page) }) })
	})
}

// setAsideHoldsUpDrain counts the set-aside disks that a drain must wait for. It is
// setAsideNeeded without the shards that have lost their majority, since the node hands
// those copies on and counts them as Outstanding. It runs in a turn of the engine.
func (s *Server) setAsideHoldsUpDrain() int {
	disks := s.keptDisks()
	if len(disks) == 0 || !s.node.Ready() || slices.ContainsFunc(disks, func(d *setAsideDisk) bool { return !d.surveyed }) {
		return s.setAsideNeeded()
	}
	h := s.node.Health()
	for _, shard := range h.Lost {
		for _, id := range s.node.View(shard).Members() {
			h.Load[id]--
		}
	}
	lost := h.Lost
	h.Lost = nil
	return s.countNeeded(h, disks, lost)
}
