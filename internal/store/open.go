package store

import (
	"cmp"
	"crypto/rand"

	"github.com/cockroachdb/pebble/v2"

	"github.com/theseus-mem/theseus/internal/core/quorum"
)

func (s *Store) open() error {
	f := s.folder()
	lock, err := f.claim()
	if err != nil {
		return err
	}
	if err := s.start(f); err != nil {
		if s.db != nil {
			_ = survive(s.db.Close)
		}
		_ = s.packs.close()
		_ = lock.Close()
		return err
	}
	s.unlock = lock.Close
	return nil
}

// start loads the server in a claimed folder, or creates one, and records this start.
func (s *Store) start(f folder) error {
	if err := inOrder(f.finishRebuild, f.finishSetAside); err != nil {
		return diskError(err)
	}
	who, found, err := f.identity()
	if err != nil {
		return err
	}
	if found && who.region != s.opts.Region {
		return because(ErrForeign, "it holds server %v of region %q, not of %q", who.id, who.region, s.opts.Region)
	}
	if err := s.checkSpace(); err != nil {
		return err
	}
	s.index = newIndex()
	if found {
		s.id = who.id
		return s.resume(f)
	}
	s.id = quorum.ServerID(randomID())
	return s.create(f)
}

// create makes a new server. Its identity file is renamed into place last, so a folder
// that has one also has a database, and a crash before that leaves no server.
func (s *Store) create(f folder) error {
	if err := f.beginServer(identity{diskFormat, s.id, s.opts.Region}); err != nil {
		return diskError(err)
	}
	if err := s.recordStart(f); err != nil {
		return err
	}
	if err := f.commitIdentity(); err != nil {
		return diskError(err)
	}
	return nil
}

// resume checks the disk before it lets Pebble write to it, because Pebble
// tidies up as it opens, and would delete the files that a damaged manifest forgot.
func (s *Store) resume(f folder) error {
	if _, err := f.fs.Stat(f.path(engineDir)); err != nil {
		return readError(err)
	}
	opts := s.engineOptions()
	opts.ReadOnly, opts.DisableTableStats = true, true
	err := s.opening(func() error {
		db, err := pebble.Open(f.path(engineDir), opts)
		if err != nil {
			return err
		}
		return cmp.Or(s.load(s.guarded(), db), db.Close())
	})
	if err != nil {
		return err
	}
	return s.recordStart(f)
}

// load reads the last commit's state, and checks that the disk holds what it says.
func (s *Store) load(f folder, db *pebble.DB) error {
	var last state
	reach := map[uint32]int64{}
	err := cmp.Or(
		lookUp(db, stateKey, func(b []byte) (err error) { last, err = parseState(b); return err }),
		lookUp(db, lineageKey, func(b []byte) (err error) { s.lineage, err = parseLineage(b); return err }),
		scanHeads(db, func(shard quorum.Shard, name string, h head, fingerprint uint64) {
			s.index.put(shard, name, indexed{fingerprint, h.size, h.at.pack})
			if h.packed() {
				reach[h.at.pack] = max(reach[h.at.pack], int64(h.at.offset)+int64(h.size))
			}
		}),
		scan(db, spareSpace, func(_, _ []byte) error { return nil }), // so that damage there is met before anything is written
		scan(db, recordSpace, func(key, value []byte) error {
			s.index.putRecord(string(key[1:]), fingerprint(key, value))
			return nil
		}),
	)
	switch {
	case err != nil:
		return err
	case last.id != s.id || s.lineage == nil:
		return because(ErrDamaged, "%s doesn't hold the data of server %v", engineDir, s.id)
	case last.digest != s.index.digest:
		return because(ErrDamaged, "some of what was written before commit %d is missing", last.progress)
	}
	s.progress.Store(last.progress)
	return s.packs.open(f, reach)
}

// recordStart makes the first commit of a start.
func (s *Store) recordStart(f folder) error {
	err := s.opening(func() (err error) {
		s.db, err = pebble.Open(f.path(engineDir), s.engineOptions())
		return err
	})
	if err != nil {
		return err
	}
	s.lineage = s.lineage.Restart(randomID(), s.Progress())
	batch := s.db.NewBatch()
	s.setLineage(batch, appendLineage(nil, s.lineage))
	defer s.measure()
	return s.commit(batch)
}

// opening runs a step of Open, and returns the first thing that went wrong in it.
func (s *Store) opening(step func() error) error {
	if err := survive(step); err != nil {
		s.health.fail(readError(err))
	}
	return s.health.err()
}

func randomID() uint64 {
	var b [8]byte
	for be.Uint64(b[:]) == 0 {
		rand.Read(b[:])
	}
	return be.Uint64(b[:])
}
