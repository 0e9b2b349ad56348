package store

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"iter"
	"slices"

	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/register"
)

// Remains is whatever can still be read of a damaged or set-aside disk. Every
// version that it returns was really stored and passes its checksum, but objects
// and records may be missing or old. Only Split and Drop change the disk.
type Remains struct {
	store *Store // never started

	afterGap position              // the first commit of the log's last run without a gap; zero if it has none
	gaps     bool                  // commits are missing that no checkpoint makes up for
	missing  map[quorum.Shard]bool // shards that the checkpoint has lost
	hides    bool                  // see MayHideCommits
	split    splitOffsets          // nil unless the disk is split
	refusals map[uint32]int        // by segment: how often a bad sector has kept its values from moving
}

// OpenRemains reads the heads and records of the closed server in opts.Dir. It
// returns ErrDamaged if nothing can be read, and ErrFailing if the system refuses.
func OpenRemains(opts Options) (*Remains, error) {
	r := &Remains{store: newStore(opts), refusals: map[uint32]int{}}
	if err := r.load(); err != nil {
		r.Close()
		return nil, fmt.Errorf("data folder %s: %w", opts.Dir, err)
	}
	return r, nil
}

func (r *Remains) load() error {
	s := r.store
	s.readAround = new(badSectors)
	who, _, err := s.identity()
	if s.id = who.id; err != nil && !errors.Is(err, ErrDamaged) {
		return err
	}
	segments, err := s.openSegments()
	if s.health.refused(err) != nil {
		return s.health.err()
	}
	if starts, pages := s.readBadSectors(); starts >= badSectorStarts {
		s.lostPages = pages
	}
	if split, err := r.loadSplit(); split || err != nil {
		return err
	}
	l, damage := s.loadCheckpoint()
	s.marker = l.logMarker
	// Without a checkpoint, every commit counts. With one, so does each commit beyond a gap in its tail.
	var last frame
	err = s.readCommits(segments, func(f frame, c *change) bool {
		return damage != nil || l.missing[c.owner()] || f.marker == l.logMarker && f.progress > l.from.progress
	}, func(f frame) {
		if !f.follows(last) {
			r.afterGap = position{place{f.owner, uint32(f.offset)}, f.progress}
		}
		last = f
	})
	r.missing, r.gaps = l.missing, r.afterGap.progress > l.from.progress+1 || damage != nil && r.afterGap.progress != 0
	bad := *s.readAround
	bad.pages = slices.DeleteFunc(slices.Clone(bad.pages), func(page place) bool { return s.writtenOff(page, pageSize) })
	if damage == nil && len(l.missing) == 0 { // then only the tail counts
		bad.pages = slices.DeleteFunc(bad.pages, func(page place) bool { return !(badSectors{pages: []place{page}}).reach(l.from.place) })
	}
	r.hides = len(bad.pages) > 0 && (r.gaps || damage != nil || len(l.missing) > 0 || bad.reach(place{last.owner, uint32(last.offset)}))
	if err == nil && s.index.objects == 0 && r.hides {
		return s.health.refused(bad.err)
	}
	if err == nil && s.index.objects == 0 && len(s.index.records) == 0 {
		return damage
	}
	return err
}

// scavenge finds what the log still has of shards that the checkpoint has lost. The log has been cleaned, so
// objects may be missing, or back after their removal. That is worth something to a recovery, but earns no vote.
func (s *Store) scavenge(segments []*segment, shards map[quorum.Shard]bool) error {
	if len(shards) == 0 {
		return nil
	}
	return s.readCommits(segments, func(_ frame, c *change) bool { return shards[c.owner()] }, func(frame) {})
}

// readCommits goes through every sound frame of the log in order, and applies the changes that are wanted.
// It leaves out a put whose value is bad and may be torn, which would hide the version before it. It calls met for each commit.
func (s *Store) readCommits(segments []*segment, wanted func(frame, *change) bool, met func(frame)) error {
	var last frame     // the latest commit
	var parts []change // the values of large commits since then, which their last frames may no longer name
	for _, seg := range segments {
		data, err := s.readSegment(seg)
		if err != nil {
			return err
		}
		found := slices.Collect(s.framesIn(seg, data))
		for i, f := range found {
			synced := i < len(found)-1
			if f.progress != 0 {
				for n := range parts {
					if !f.follows(last) && wanted(frame{marker: last.marker, progress: last.progress + 1}, &parts[n]) {
						s.index.apply(&parts[n])
					}
				}
				met(f)
				last, parts = frame{marker: f.marker, progress: f.progress}, nil
			}
			_ = parseChanges(f.changes, func(c *change) { // what comes before a senseless change is still good
				switch {
				case f.progress != 0 && !wanted(f, c), c.head.at != place{} && !s.isSound(c.head, seg, data) && !s.keepsDamaged(c.head, seg, synced):
				case f.progress == 0:
					parts = append(parts, *c)
				default:
					s.index.apply(c)
				}
			})
		}
	}
	return s.health.err()
}

// follows reports whether no commit is missing between two. A start counts as one.
func (f frame) follows(last frame) bool {
	return f.progress == last.progress+1 || f.marker != last.marker && f.progress == last.progress+2
}

// framesIn yields a segment's own sound frames.
func (s *Store) framesIn(seg *segment, data []byte) iter.Seq[frame] {
	marker := (&reader{rest: data}).uint64()
	if s.readAround != nil && len(s.readAround.pages) > 0 {
		restoreHeaders(data, seg.number, cmp.Or(marker, s.marker), *s.readAround)
		restoreFromEchoes(data, seg.number, cmp.Or(marker, s.marker), *s.readAround)
	}
	if s.marker != 0 && bytes.Contains(data, be.AppendUint64(nil, s.marker)) {
		marker = s.marker // in case the file's first bytes are damaged
	}
	if s.readAround != nil {
		mendFromEchoes(data, seg.number, marker)
	}
	return func(yield func(frame) bool) {
		if marker == 0 {
			return
		}
		for f := range frames(data, marker) {
			if f.owner == seg.number && !yield(f) {
				return
			}
		}
	}
}

// isSound checks a value that a frame of seg names. That of a large commit may lie in an earlier segment.
// One on a bad sector of a set-aside disk passes, so that Get reports it, and tries it again.
func (s *Store) isSound(h head, seg *segment, data []byte) bool {
	if s.readAround != nil && s.readAround.covers(h.at, h.size) {
		return true
	}
	if h.at.segment == seg.number {
		value := reader{rest: data}
		value.bytes(h.at.offset)
		return checksum(value.bytes(h.size)) == h.sum
	}
	if seg = s.index.segments[h.at.segment]; seg == nil || int64(h.at.offset)+int64(h.size) > seg.size || s.writtenOff(h.at, h.size) {
		return false
	}
	value := make([]byte, h.size)
	_, err := seg.readAt(value, int64(h.at.offset))
	return s.health.refused(err) == nil && checksum(value) == h.sum
}

// keepsDamaged reports whether a set-aside disk keeps the head of a bad value: if its frame was synced, or its parity rebuilds it.
// A recovery then gets the value, or names the object.
func (s *Store) keepsDamaged(h head, seg *segment, synced bool) bool {
	return s.readAround != nil && h.at.segment == seg.number && (synced || s.rebuild(seg, h, make([]byte, h.size)))
}

// owner is the shard that a change belongs to, or noShard.
func (c *change) owner() quorum.Shard {
	if c.kind != setRecord && c.kind != deleteRecord {
		return c.shard
	}
	if shard, ok := ShardOfRecord(c.name); ok {
		return shard
	}
	return noShard
}

// ID names the server that the disk was, or is zero if that can't be read.
func (r *Remains) ID() quorum.ServerID { return r.store.id }

// Records returns the readable ones of those that SetRecord stored.
func (r *Remains) Records() map[string][]byte { return withoutAliases(r.store.index.records) }

// Entries lists the objects whose heads can be read, by shard and name.
func (r *Remains) Entries(visit func(quorum.Shard, register.Entry)) { r.store.Entries(visit) }

// HasGaps reports whether the shard has been pieced together from a log that lacks commits. It may then
// have objects that had been removed, and lack others. If not, it is as it was at one moment.
func (r *Remains) HasGaps(shard quorum.Shard) bool {
	return r.gaps || r.missing[shard] && r.afterGap.progress != 0
}

// IsCurrent reports whether no commit is missing since the object's value was written.
func (r *Remains) IsCurrent(shard quorum.Shard, name string) bool {
	at, from := r.store.index.get(object{shard, name}).at, r.afterGap.place
	return !r.HasGaps(shard) || at.segment > from.segment || at.segment == from.segment && at.offset >= from.offset
}

// MayHideCommits reports whether a part of the log that gave an I/O error, which may pass, could hold commits that count.
func (r *Remains) MayHideCommits() bool { return r.hides }

// Get is like Store.Get, but gives the tag and the expiry of any version that it can't read. An UnreadableError's Over is nil.
func (r *Remains) Get(shard quorum.Shard, name string) (register.Version, error) {
	h := r.store.index.get(object{shard, name})
	if r.hasMoved(h) {
		data, err := r.readMoved(shard, h)
		v := h.version(data)
		v.Value.Damaged = isBadValue(err)
		return v, err
	}
	v, err := r.store.Get(shard, name)
	if isUnreadable(err) || v.Value.Damaged {
		v.Tag, v.Value.Expires = h.tag, h.expires
	}
	return v, err
}

// Close releases the disk's files.
func (r *Remains) Close() { _ = r.store.closeSegments() }
