package aside

import (
	"errors"
	"io/fs"
	"math/rand/v2"
	"os"
	"slices"

	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/core/node"
	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/reconfig"
	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/core/timing"
	"github.com/theseus-mem/theseus/internal/store"
	"github.com/theseus-mem/theseus/internal/tick"
	"github.com/theseus-mem/theseus/internal/wait"
)

// A shard can have all its copies although none can read some value (reconfig/unreadable.go). So the
// cluster must vouch for a set-aside disk before that is given up: each object on it is read, as a client
// would. A read that succeeds shows that the cluster has the last acknowledged write, or a newer one.
// A version that the disk had saved under "lost+found/" was no write, and may be nowhere else. So that is written if it isn't found.
//
// That is done once the shard has all its copies. But the disk may itself take the room that those need. A server
// that is short of disk therefore makes do with a majority: a read that succeeds has left its version on one.

// Run vouches for the disks, shrinks them and deletes them. It ends when none is left, or the server stops.
func (s *Disks) Run() {
	for round := 0; len(s.kept()) > 0 && wait.Sleep(s.life, tick.Until(timing.IdleTick)); round++ {
		for _, d := range s.kept() {
			if _, err := os.Stat(d.Dir); errors.Is(err, fs.ErrNotExist) && s.opts.FS == nil {
				d.release() // an operator has taken it away
				d.deleted.Store(true)
			} else {
				s.vouchFor(d)
			}
		}
		var cramped bool
		if s.host.Event(func() { cramped = s.host.Cramped() }); cramped || round%60 == 59 {
			s.discardAll()
		}
		s.shrinkAll()
	}
}

// vouchFor goes through those of the disk's shards that have enough copies.
func (s *Disks) vouchFor(d *disk) {
	var due []quorum.Shard
	s.host.Event(func() {
		if !s.host.Node().Status().Ready() || len(d.unvouched) == 0 {
			return
		}
		if s.isForeign(d) {
			d.warn(s, "a disk that was set aside has another cluster's data, and is kept until you move it away")
			return
		}
		h := s.host.Node().Status().Health()
		due = slices.DeleteFunc(slices.Clone(d.unvouched), func(shard quorum.Shard) bool {
			if !s.host.Node().Status().KnowsSetAside(uint64(slices.Index(s.all, d)+1), shard) {
				d.warn(s, "a disk that was set aside has data of a space that this cluster lacks, and is kept until you move it away")
				return true
			}
			return slices.Contains(h.Lost, shard) || slices.Contains(h.Degraded, shard) && !s.host.Cramped()
		})
	})
	for _, shard := range due {
		if s.vouchForShard(d, shard) {
			s.host.Event(func() {
				d.unvouched = slices.DeleteFunc(d.unvouched, func(other quorum.Shard) bool { return other == shard })
			})
		}
	}
}

func (s *Disks) vouchForShard(d *disk, shard quorum.Shard) (vouched bool) {
	vouched = true
	for page := (reconfig.Page{More: true}); page.More; {
		var err error
		if page, err = d.page(shard, page.After); errors.Is(err, store.ErrDamaged) {
			return vouched
		} else if err != nil || s.life.Err() != nil {
			return false
		}
		objects := page.Objects
		for _, e := range page.Unread {
			if e == reconfig.Hidden {
				s.host.Event(func() {
					d.warn(s, "a bad sector may hide writes on a disk that was set aside, so that disk is kept until it can be read or you move it away")
				})
				vouched = false
			} else if !e.Damaged { // the disk refuses it, and that may pass
				objects = append(objects, reconfig.Object{Name: e.Name, Version: register.Version{Tag: e.Tag, Value: register.Value{Damaged: true}}})
			}
		}
		objects = slices.DeleteFunc(objects, func(o reconfig.Object) bool { return register.Internal(o.Name) })
		vouched = s.readOrHandBack(d, shard, objects) && vouched
	}
	return vouched
}

// readOrHandBack reports whether the cluster can read all of the objects. It is offered those that it can't.
func (s *Disks) readOrHandBack(d *disk, shard quorum.Shard, objects []reconfig.Object) bool {
	bytes, results := 0, make(chan bool, len(objects))
	for _, o := range objects {
		bytes += len(o.Name) + len(o.Version.Value.Data)
	}
	s.host.Pace(bytes)
	s.host.Event(func() {
		at := s.reader(shard)
		for _, o := range objects {
			s.host.Node().DoAt(at, shard, node.Request{Op: node.Read, Name: o.Name, Timeout: api.DefaultTimeout, Salvaged: true}, func(r node.Reply) {
				if r.Status == register.OK && reconfig.IsSaved(o.Name, o.Version.Tag) && r.Version.Tag.Less(o.Version.Tag) {
					s.host.Post(func() { s.writeSaved(shard, o, results) })
				} else if results <- r.Status == register.OK; r.Status != register.OK {
					d.warn(s, "the cluster can't read an object that a set-aside disk has, so that disk is kept for now", "object", o.Name)
					if !o.Version.Value.Damaged {
						s.host.Post(func() { s.host.Node().HandBack(shard, o) })
					}
				}
			})
		}
	})
	all := true
	for range objects {
		select {
		case ok := <-results:
			all = all && ok
		case <-s.life.Done():
			return false
		}
	}
	return all
}

// writeSaved runs in a turn of the engine. A value that the disk refuses is waited for.
func (s *Disks) writeSaved(shard quorum.Shard, o reconfig.Object, result chan<- bool) {
	if o.Version.Value.Damaged {
		result <- false
		return
	}
	s.host.Node().WriteSaved(shard, o, func(ok bool) { result <- ok })
}

// reader is the member that should coordinate those reads, or zero for any. A stand-in
// that does so stores each value, for which a cramped one has no room.
func (s *Disks) reader(shard quorum.Shard) quorum.ServerID {
	config := s.host.Node().Status().View(shard).Current
	others := slices.DeleteFunc(slices.Clone(config.Members), func(id quorum.ServerID) bool {
		return id == s.host.ID() || config.IsStandIn(id) || s.host.Suspects(id)
	})
	if len(others) == 0 || !s.host.Cramped() {
		return 0
	}
	return others[rand.IntN(len(others))]
}

// warn logs once for each disk. It runs in a turn of the engine.
func (d *disk) warn(s *Disks, message string, args ...any) {
	if !d.warned {
		d.warned = true
		s.log.Warn(message, append(args, "folder", d.Dir)...)
	}
}
