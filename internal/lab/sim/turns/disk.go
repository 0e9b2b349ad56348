package turns

import (
	"cmp"
	"errors"
	"maps"
	"slices"

	"github.com/theseus-mem/theseus/internal/core/node"
	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/reconfig"
	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/core/rollback"
	"github.com/theseus-mem/theseus/internal/wire"
)

// disk is what survives a crash. Its records are encoded, as a real one's are.
type disk struct {
	objects                          map[key]register.Version
	records                          map[quorum.Shard][]byte
	clusterConfig, catalogue, ledger []byte
	timeBound, progress              uint64
	lineage                          rollback.Lineage
}

type key struct {
	shard quorum.Shard
	name  string
}

func newDisk() disk {
	return disk{objects: map[key]register.Version{}, records: map[quorum.Shard][]byte{}}
}

// open counts a start, and fills in what the last one saved.
func (d *disk) open(saved *node.Config) (err error) {
	d.lineage = d.lineage.Restart(saved.Boot, d.progress)
	d.progress++
	saved.Start, saved.TimeBound, saved.Records = d.lineage.Running().Number, d.timeBound, map[quorum.Shard]reconfig.Record{}
	saved.ClusterConfig = decode(d.clusterConfig, wire.DecodeClusterConfig, &err)
	saved.Catalogue = decode(d.catalogue, wire.DecodeCatalogue, &err)
	saved.Ledger = decode(d.ledger, wire.DecodeLedger, &err)
	for shard, b := range d.records {
		saved.Records[shard] = decode(b, wire.DecodeRecord, &err)
	}
	return err
}

func decode[T any](b []byte, f func([]byte) (T, error), errs *error) (record T) {
	if b == nil {
		return record
	}
	record, err := f(b)
	*errs = errors.Join(*errs, err)
	return record
}

func (d *disk) restore(n *node.Node) {
	for _, k := range slices.SortedFunc(maps.Keys(d.objects), func(a, b key) int { return cmp.Or(cmp.Compare(a.shard, b.shard), cmp.Compare(a.name, b.name)) }) {
		v := d.objects[k]
		n.Restore(k.shard, register.Entry{Name: k.name, Tag: v.Tag, Size: len(v.Value.Data), Deleted: v.Value.Deleted, Expires: v.Value.Expires})
	}
}

func (d *disk) apply(commit []func()) {
	for _, change := range commit {
		change()
	}
	d.progress += uint64(min(len(commit), 1))
}

// writer is a server's changes on their way to its disk. As in the store, they only queue until a turn has asked for a commit.
type writer struct {
	queued, flushed, committing []func()
	written                     uint64
}

func (s *server) write(change func()) uint64 {
	if s.Stopped() {
		s.w.failf("%v writes after it has stopped", s)
	}
	s.queued = append(s.queued, change)
	s.written++
	return s.written
}

func (s *server) flush() {
	s.flushed, s.queued = append(s.flushed, s.queued...), nil
	s.commit()
}

func (s *server) commit() {
	if len(s.committing) > 0 || len(s.flushed) == 0 {
		return
	}
	s.committing, s.flushed = s.flushed, nil
	seq := s.written - uint64(len(s.queued))
	s.w.after(s.w.upTo(s.w.Sync), func() {
		if !s.dead {
			s.disk.apply(s.committing)
			s.committing = nil
			s.event(func() { s.engine.Synced(seq) })
			s.commit()
		}
	})
}

func (s *server) Put(shard quorum.Shard, name string, v register.Version) uint64 {
	v.Value = v.Value.Clone()
	return s.write(func() { s.disk.objects[key{shard, name}] = v })
}

func (s *server) Alias(shard quorum.Shard, name, of string) uint64 {
	return s.write(func() { s.disk.objects[key{shard, name}] = s.disk.objects[key{shard, of}] })
}

func (s *server) Remove(shard quorum.Shard, name string) uint64 {
	return s.write(func() { delete(s.disk.objects, key{shard, name}) })
}

func (s *server) DropObjects(shard quorum.Shard) uint64 {
	return s.write(func() {
		maps.DeleteFunc(s.disk.objects, func(k key, _ register.Version) bool { return k.shard == shard })
	})
}

func (s *server) SaveRecord(shard quorum.Shard, r reconfig.Record) uint64 {
	b := wire.EncodeRecord(r)
	return s.write(func() { s.disk.records[shard] = b })
}

func (s *server) save(record *[]byte, b []byte) uint64 { return s.write(func() { *record = b }) }

func (s *server) SaveClusterConfig(c node.ClusterConfig) uint64 {
	return s.save(&s.disk.clusterConfig, wire.EncodeClusterConfig(c))
}

func (s *server) SaveCatalogue(c node.SavedCatalogue) uint64 {
	return s.save(&s.disk.catalogue, wire.EncodeCatalogue(c))
}

func (s *server) SaveLedger(l rollback.Ledger) uint64 {
	return s.save(&s.disk.ledger, wire.EncodeLedger(l))
}

func (s *server) SaveTimeBound(time uint64) uint64 {
	return s.write(func() { s.disk.timeBound = time })
}

// read returns a pooled value, which is spoiled when it is freed.
func (s *server) read(shard quorum.Shard, name string) register.Version {
	v := s.disk.objects[key{shard, name}]
	v.Value = v.Value.Pooled()
	return v
}

func (s *server) LoadCached(shard quorum.Shard, name string) (register.Version, bool) {
	if s.w.chance(s.w.Uncached) {
		return register.Version{}, false
	}
	return s.read(shard, name), true
}

func (s *server) LoadSlowly(shard quorum.Shard, name string, done func(register.Version)) {
	s.w.mark("a value is not in the page cache")
	s.LoadMany(shard, []string{name}, func(versions []register.Version) { done(versions[0]) })
}

func (s *server) LoadMany(shard quorum.Shard, names []string, done func([]register.Version)) {
	s.w.after(s.w.upTo(s.w.Sync), func() {
		var versions []register.Version
		for _, name := range names {
			versions = append(versions, s.read(shard, name))
		}
		s.event(func() {
			s.node.Run(func() { done(versions) })
			for i := range versions {
				versions[i].Value.Free()
			}
		})
	})
}

func (s *server) LoadSetAside(uint64, quorum.Shard, string, func(reconfig.Page)) {
	s.w.failf("%v reads a set-aside disk, and has none", s)
}
