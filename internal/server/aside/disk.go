package aside

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/theseus-mem/theseus/internal/core/limits"
	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/reconfig"
	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/store"
	"github.com/theseus-mem/theseus/internal/wire"
)

// disk belongs to a former server, which has no vote any more. It may still hold the last
// copy of a shard, for a recovery or a drain to read. That is seldom needed, so the disk is closed until then.
type disk struct {
	store.SetAsideDisk
	opts     store.Options
	surveyed bool   // the node knows which shards it has; fixed once the server has started
	cluster  uint64 // zero if that is unknown; likewise fixed
	deleted  atomic.Bool
	hides    atomic.Bool  // a bad sector may hide whole commits, as of when it was last opened
	split    atomic.Bool  // it has a file for each shard; likewise
	largest  atomic.Int64 // the bytes of the largest shard that it still has

	// These belong to the engine's turn.
	unvouched []quorum.Shard // with objects that the cluster has not yet been seen to have
	warned    bool

	mu       sync.Mutex
	released bool
	remains  *store.Remains // nil while it is closed
	names    map[quorum.Shard][]string

	openedAt, refusedAt time.Time // when it was last opened, and when it first gave an I/O error
}

func (d *disk) open() (err error) {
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

func (d *disk) close() {
	if d.remains != nil {
		d.remains.Close()
	}
	d.remains, d.names = nil, nil
}

// record is zero if it is damaged, which ranks the copy as the oldest.
func (d *disk) record(shard quorum.Shard) reconfig.Record {
	r, err := wire.DecodeRecord(d.remains.Records()[store.ShardRecord(shard)])
	if err != nil {
		return reconfig.Record{}
	}
	return r
}

// errMayPass is for I/O errors that have only just begun.
var errMayPass = errors.New("it gives an I/O error, which may pass")

// outlasted is told of an I/O error, and reports whether the disk's first was so long ago that readers should wait no more.
func (d *disk) outlasted() bool {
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
func (d *disk) page(shard quorum.Shard, after string) (page reconfig.Page, err error) {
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
func (d *disk) release() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.released = true
	d.close()
}
