package server

import (
	"errors"
	"slices"
	"time"

	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/bufpool"
	"github.com/theseus-mem/theseus/internal/core/node"
	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/core/timing"
	"github.com/theseus-mem/theseus/internal/store"
)

// A set-aside disk may take the room that the server's new copies need. It is then deleted file by file.
//
// Invariant: a file goes only when the server's own copies have synced its objects, or newer versions. The
// exceptions would otherwise never end: a shard in which the server has no seat, and a disk that has only its reserve left.

// fetchAtOnce bounds the values that are in memory for that.
const fetchAtOnce = 16

// shrinkSetAside deletes files for as long as the disks are in the way, and reports whether none is left.
func (s *Server) shrinkSetAside(disks []*setAsideDisk) (empty bool) {
	for _, d := range disks {
		for {
			var names map[quorum.Shard][]string
			var found, inTheWay bool
			if s.event(func() { inTheWay = s.inTheWay(disks) }); !inTheWay {
				return false
			}
			err := d.withRemains(func(r *store.Remains) (err error) {
				names, found, err = r.OldestFile()
				return err
			})
			if err == nil && !found || errors.Is(err, store.ErrDamaged) {
				break
			}
			if err != nil || !s.fetchOwn(names) || d.withRemains((*store.Remains).DiscardOldestFile) != nil {
				return false
			}
			s.store.RefreshSpace()
		}
	}
	return true
}

func (d *setAsideDisk) withRemains(f func(*store.Remains) error) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.released {
		return store.ErrClosed
	}
	err := d.open()
	if err == nil {
		err = f(d.remains)
	}
	if err != nil {
		d.close()
	}
	return err
}

// fetchOwn brings objects into this server's copies ahead of their backfill.
func (s *Server) fetchOwn(names map[quorum.Shard][]string) bool {
	for shard, all := range names {
		for some := range slices.Chunk(slices.DeleteFunc(all, register.Internal), fetchAtOnce) {
			if !s.fetchSome(shard, some) && !s.store.InReserve() {
				return false
			}
		}
	}
	return true
}

// fetchSome reads them with this server as the coordinator, which stores what it lacks.
func (s *Server) fetchSome(shard quorum.Shard, names []string) bool {
	type read struct {
		name string
		tag  register.Tag
		ok   bool
	}
	reads, seated := make(chan read, len(names)), false
	alive := s.event(func() {
		if seated = s.node.View(shard).Has(s.store.ID()); !seated {
			return
		}
		for _, name := range names {
			s.node.DoAt(s.store.ID(), shard, node.Request{Op: node.Read, Name: name, Timeout: api.DefaultTimeout, Salvaged: true}, func(r node.Reply) {
				reads <- read{name, r.Version.Tag, r.Status == register.OK}
			})
		}
	})
	if !alive || !seated {
		return alive
	}
	for range names {
		if r, _ := receive(s.life, s, reads); !r.ok || !s.awaitSynced(shard, r.name, r.tag) {
			return false
		}
	}
	return true
}

func (s *Server) awaitSynced(shard quorum.Shard, name string, tag register.Tag) bool {
	for began := time.Now(); !s.store.InReserve() && time.Since(began) < api.DefaultTimeout; {
		v, err := s.store.Get(shard, name)
		if bufpool.Put(v.Value.Data); err == nil && !v.Tag.Less(tag) {
			return true
		}
		if !s.sleep(timing.FastPoll) {
			break
		}
	}
	return false
}
