package server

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
)

// A shard can have all its copies although none can read some value (reconfig/unreadable.go). So the
// cluster must vouch for a set-aside disk before that is given up: each object on it is read, as a client
// would. A read that succeeds shows that the cluster has the last acknowledged write, or a newer one.
// A version that the disk had saved under "lost+found/" was no write, and may be nowhere else. So that is written if it isn't found.
//
// That is done once the shard has all its copies. But the disk may itself take the room that those need. A server
// that is short of disk therefore makes do with a majority: a read that succeeds has left its version on one.

// runVoucher ends when no set-aside disk is left.
func (s *Server) runVoucher() {
	for round := 0; len(s.keptDisks()) > 0 && s.pulse(timing.IdleTick); round++ {
		for _, d := range s.keptDisks() {
			if _, err := os.Stat(d.Dir); errors.Is(err, fs.ErrNotExist) && s.cfg.FS == nil {
				d.release() // an operator has taken it away
				d.deleted.Store(true)
			} else {
				s.vouchFor(d)
			}
		}
		var cramped bool
		if s.event(func() { cramped = s.cramped() }); cramped || round%60 == 59 {
			s.discardSetAside()
		}
		s.shrinkSetAside()
	}
}

// cramped runs in a turn of the engine.
func (s *Server) cramped() bool { return node.Fullness(s.capacity.Fullness).Has(node.DiskNearlyFull) }

// vouchFor goes through those of the disk's shards that have enough copies.
func (s *Server) vouchFor(d *setAsideDisk) {
	var due []quorum.Shard
	s.event(func() {
		if !s.node.Ready() || len(d.unvouched) == 0 {
			return
		}
		if s.isForeign(d) {
			d.warn(s, "a disk that was set aside has another cluster's data, and is kept until you move it away")
			return
		}
		h := s.node.Health()
		due = slices.DeleteFunc(slices.Clone(d.unvouched), func(shard quorum.Shard) bool {
			if !s.node.KnowsSetAside(uint64(slices.Index(s.setAside, d)+1), shard) {
				d.warn(s, "a disk that was set aside has data of a space that this cluster lacks, and is kept until you move it away")
				return true
			}
			return slices.Contains(h.Lost, shard) || slices.Contains(h.Degraded, shard) && !s.cramped()
		})
	})
	for _, shard := range due {
		if s.vouchForShard(d, shard) {
			s.event(func() {
				d.unvouched = slices.DeleteFunc(d.unvouched, func(other quorum.Shard) bool { return other == shard })
			})
		}
	}
}

func (s *Server) vouchForShard(d *setAsideDisk, shard quorum.Shard) (vouched bool) {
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
				s.event(func() {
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
func (s *Server) readOrHandBack(d *setAsideDisk, shard quorum.Shard, objects []reconfig.Object) bool {
	bytes, results := 0, make(chan bool, len(objects))
	for _, o := range objects {
		bytes += len(o.Name) + len(o.Version.Value.Data)
	}
	if s.asked.drain.Err() == nil {
		s.pace(bytes)
	}
	s.event(func() {
		at := s.reader(shard)
		for _, o := range objects {
			s.node.DoAt(at, shard, node.Request{Op: node.Read, Name: o.Name, Timeout: api.DefaultTimeout, Salvaged: true}, func(r node.Reply) {
				if r.Status == register.OK && reconfig.IsSaved(o.Name, o.Version.Tag) && r.Version.Tag.Less(o.Version.Tag) {
					s.post(func() { s.writeSaved(shard, o, results) })
				} else if results <- r.Status == register.OK; r.Status != register.OK {
					d.warn(s, "the cluster can't read an object that a set-aside disk has, so that disk is kept for now", "object", o.Name)
					if !o.Version.Value.Damaged {
						s.post(func() { s.node.HandBack(shard, o) })
					}
				}
			})
		}
	})
	all := true
	for range objects {
		ok, _ := receive(s.life, s, results)
		all = all && ok
	}
	return all
}

// writeSaved runs in a turn of the engine. A value that the disk refuses is waited for.
func (s *Server) writeSaved(shard quorum.Shard, o reconfig.Object, result chan<- bool) {
	if o.Version.Value.Damaged {
		result <- false
		return
	}
	s.node.WriteSaved(shard, o, func(ok bool) { result <- ok })
}

// reader is the member that should coordinate those reads, or zero for any. A stand-in
// that does so stores each value, for which a cramped one has no room.
func (s *Server) reader(shard quorum.Shard) quorum.ServerID {
	config := s.node.View(shard).Current
	others := slices.DeleteFunc(slices.Clone(config.Members), func(id quorum.ServerID) bool {
		return id == s.store.ID() || config.IsStandIn(id) || s.mesh.Peer(id).Suspect
	})
	if len(others) == 0 || !s.cramped() {
		return 0
	}
	return others[rand.IntN(len(others))]
}

// warn logs once for each disk. It runs in a turn of the engine.
func (d *setAsideDisk) warn(s *Server, message string, args ...any) {
	if !d.warned {
		d.warned = true
		s.log.Warn(message, append(args, "folder", d.Dir)...)
	}
}
