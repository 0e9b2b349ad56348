package store

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"math"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/theseus-mem/theseus/internal/bufpool"
	"github.com/theseus-mem/theseus/internal/core/quorum"
)

// Every segment has values of every shard, so a set-aside disk is split before a shard's part of it can be deleted.
// Each shard gets a file: a frame with its heads, and then its values in the order of their places in the log.
// The summary has the records and what is known of gaps. Each of those frames has a copy in a file of its own.
// Once the summary has its name, these files take the place of the checkpoint and the commits. The values then move, a segment at a time.
//
// Invariant: a value is in its segment while that exists, and otherwise in its shard's file.
// See journal/bugs/set-aside-deleted-early.md.

const (
	splitDir     = "shards" // in storeDir
	splitSummary = "summary"
	splitMarker  = 1
	copySuffix   = ".copy"
)

// splitOffsets has the offset of each value in its shard's file, by its place in the log. It lacks the shards that have been dropped.
type splitOffsets map[quorum.Shard]map[place]int64

func (r *Remains) splitFolder() folder    { return r.store.sub(storeDir).sub(splitDir) }
func shardFile(shard quorum.Shard) string { return fmt.Sprintf("%d.shard", shard) }

// IsSplit reports whether Drop may be called.
func (r *Remains) IsSplit() bool { return r.split != nil }

// Dropped reports whether the disk is split, and has nothing of the shard.
func (r *Remains) Dropped(shard quorum.Shard) bool { return r.IsSplit() && r.split[shard] == nil }

// LargestShard is about the most room that a new copy of one of the disk's shards takes.
func (r *Remains) LargestShard() (bytes int64) {
	for shard := range r.store.index.shards {
		bytes = max(bytes, r.store.ShardSpace(shard).Used)
	}
	return bytes
}

// Split takes one step towards a file for each shard, and reports whether none is left but those that bad sectors hold up. A step
// needs room for the heads or for one segment. The values of a split disk have no parity. A disk that may hide commits is refused.
func (r *Remains) Split() (done bool, err error) {
	s := r.store
	if r.hides { // values that the index lacks would be deleted with their segments
		return false, because(ErrFailing, "some of its names can't be read")
	}
	if !r.IsSplit() {
		return false, r.beginSplit()
	}
	// The summary's name must be durable before anything goes, and an earlier process may not have synced it.
	if err := r.splitFolder().sync(); err != nil {
		return false, err
	}
	for _, name := range checkpointFiles {
		if err := s.sub(storeDir).removeIfThere(name); err != nil {
			return false, err
		}
	}
	if len(s.index.segments) == 0 {
		return true, nil
	}
	next := slices.MinFunc(slices.Collect(maps.Keys(s.index.segments)), func(a, b uint32) int { // an empty one needs no room
		return cmp.Or(r.refusals[a]-r.refusals[b], cmp.Compare(min(s.index.live[a], 1), min(s.index.live[b], 1)), cmp.Compare(a, b))
	})
	if err := r.moveValues(next); isUnreadable(err) { // it stays until the error passes, or that value's shard is dropped
		r.refusals[next]++
		return r.refusals[next] > 1, nil
	} else if err != nil {
		return false, err
	}
	return false, s.retire(s.index.segments[next], false)
}

func (f folder) removeIfThere(name string) error {
	if err := f.fs.Remove(f.path(name)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// needRoom leaves the server's own store enough to go on.
func (r *Remains) needRoom(bytes int64) error {
	usage, err := r.store.fs.GetDiskUsage(r.store.dir)
	if need := bytes + minFreeBytes + spareAfterRecord; err == nil && bytes > 0 && usage.AvailBytes < uint64(need) {
		return because(ErrFull, "%d MiB are free and %d are needed", usage.AvailBytes>>20, need>>20)
	}
	return nil
}

func (r *Remains) beginSplit() error {
	s, dir := r.store, r.splitFolder()
	removeDraft := func() error { return s.fs.RemoveAll(dir.dir) }
	if err := inOrder(removeDraft, func() error { return r.needRoom(2 * s.index.checkpointBytes()) }, dir.make); err != nil {
		return err
	}
	summary := be.AppendUint64(be.AppendUint32(be.AppendUint32(beginFrame(nil), r.afterGap.segment), r.afterGap.offset), r.afterGap.progress)
	split := splitOffsets{}
	for shard := range s.index.shards {
		b := s.encodeShard(nil, splitMarker, shard)
		if err := cmp.Or(dir.write(shardFile(shard), b), dir.write(shardFile(shard)+copySuffix, b)); err != nil {
			return err
		}
		split[shard] = r.layOut(shard, len(b))
		if r.HasGaps(shard) {
			summary = be.AppendUint32(summary, uint32(shard))
		}
	}
	bodySize := len(summary) - frameHeaderSize
	for name, data := range s.index.records {
		summary = (&change{kind: setRecord, object: object{name: name}, data: data}).append(summary)
	}
	frame{marker: splitMarker, owner: noShard}.seal(summary, bodySize)
	const draft = splitSummary + ".new"
	write := func() error { return cmp.Or(dir.write(splitSummary+copySuffix, summary), dir.write(draft, summary)) }
	err := inOrder(write, dir.renamer(draft, splitSummary))
	if err == nil {
		r.split = split
	}
	return err
}

// layOut gives offsets to a shard's values, which follow a frame of that size.
func (r *Remains) layOut(shard quorum.Shard, frameSize int) map[place]int64 {
	var heads []head
	r.store.index.scan(shard, func(_ []byte, h head) { heads = append(heads, h) })
	// On a disk with gaps, two heads may claim one place for different sizes.
	slices.SortFunc(heads, func(a, b head) int { return cmp.Or(a.at.compare(b.at), cmp.Compare(b.size, a.size)) })
	offsets, end := map[place]int64{}, int64(frameSize)
	for _, h := range heads {
		if _, shared := offsets[h.at]; !shared && h.at != (place{}) {
			offsets[h.at], end = end, end+int64(h.size)
		}
	}
	return offsets
}

// moveValues copies a segment's values to their shards' files, and syncs those. A damaged one leaves a hole.
func (r *Remains) moveValues(segment uint32) error {
	s := r.store
	if err := r.needRoom(s.index.live[segment]); err != nil {
		return err
	}
	byShard := map[quorum.Shard][]change{}
	for _, c := range s.index.find(func(h head) bool { return h.at.segment == segment }) {
		byShard[c.shard] = append(byShard[c.shard], c)
	}
	for shard, puts := range byShard {
		file, err := s.fs.OpenReadWrite(r.splitFolder().path(shardFile(shard)), vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		if err := cmp.Or(r.writeValues(file, puts), file.Close()); err != nil {
			return err
		}
	}
	return nil
}

func (r *Remains) writeValues(file vfs.File, puts []change) error {
	for _, c := range puts {
		_, data, err := r.store.read(c.object)
		if err == nil {
			_, err = file.WriteAt(data, r.split[c.shard][c.head.at])
		}
		if bufpool.Put(data); err != nil && !isBadValue(err) {
			return err
		}
	}
	return file.Sync()
}

// Drop deletes what a split disk has of a shard.
func (r *Remains) Drop(shard quorum.Shard) error {
	for _, name := range []string{shardFile(shard) + copySuffix, shardFile(shard)} {
		// Each is synced, or it might come back without the other, or without the values that moved meanwhile.
		if err := cmp.Or(r.splitFolder().removeIfThere(name), r.splitFolder().sync()); err != nil {
			return err
		}
	}
	delete(r.split, shard)
	r.store.index.apply(&change{kind: dropShard, object: object{shard: shard}})
	return nil
}

// loadSplit fills the empty index, and reports false if the disk is not split.
func (r *Remains) loadSplit() (bool, error) {
	s, dir := r.store, r.splitFolder()
	names, err := s.fs.List(dir.dir)
	if errors.Is(err, fs.ErrNotExist) || err == nil && !slices.Contains(names, splitSummary) {
		return false, nil
	} else if err != nil {
		return false, diskError(err)
	}
	// Without the summary, any shard may have gaps.
	r.split, r.missing, r.gaps, r.afterGap = splitOffsets{}, map[quorum.Shard]bool{}, true, position{place: place{segment: math.MaxUint32}}
	found := map[string]bool{}
	for _, name := range names {
		original := strings.TrimSuffix(name, copySuffix)
		if found[original] {
			continue
		}
		f, ok, err := dir.firstFrame(name)
		if err != nil && !isBadSector(err) {
			return true, diskError(err)
		}
		if found[original] = ok && f.bodyIsWhole(); !found[original] {
			continue
		}
		if err := parseChanges(f.changes, s.index.apply); err != nil {
			return true, err
		}
		if f.owner != noShard {
			r.split[quorum.Shard(f.owner)] = r.layOut(quorum.Shard(f.owner), f.size())
		} else {
			body := reader{rest: f.body}
			r.gaps, r.afterGap = false, position{place{body.uint32(), body.uint32()}, body.uint64()}
			for len(body.rest) > 0 {
				r.missing[quorum.Shard(body.uint32())] = true
			}
		}
	}
	r.hides = slices.Contains(slices.Collect(maps.Values(found)), false)
	return true, nil
}

// firstFrame reads the frame with which a file begins, if that is sound.
func (f folder) firstFrame(name string) (_ frame, ok bool, err error) {
	file, err := f.fs.Open(f.path(name))
	if err != nil {
		return frame{}, false, err
	}
	defer file.Close()
	b, err := io.ReadAll(io.LimitReader(file, frameHeaderSize))
	if err != nil || len(b) < frameHeaderSize {
		return frame{}, false, ofOpenFile(err)
	}
	sizes := reader{rest: b[8+4+8:]}
	rest, err := io.ReadAll(io.LimitReader(file, int64(sizes.uint32())+int64(sizes.uint32())))
	first, ok := parseFrame(append(b, rest...))
	return first, ok, ofOpenFile(err)
}

// hasMoved reports whether a value is in its shard's file, if it is anywhere.
func (r *Remains) hasMoved(h head) bool {
	return r.IsSplit() && h.at != place{} && r.store.index.segments[h.at.segment] == nil
}

func (r *Remains) readMoved(shard quorum.Shard, h head) ([]byte, error) {
	file, err := r.store.fs.Open(r.splitFolder().path(shardFile(shard)))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, because(ErrBadValue, "%s is missing", shardFile(shard))
	} else if err != nil {
		return nil, diskError(err)
	}
	defer file.Close()
	data := make([]byte, h.size)
	n, err := file.ReadAt(data, r.split[shard][h.at])
	switch err = ofOpenFile(err); {
	case isBadSector(err):
		return nil, &UnreadableError{}
	case err != nil && !errors.Is(err, io.EOF):
		return nil, diskError(err)
	case n < len(data) || checksum(data) != h.sum:
		return nil, because(ErrBadValue, "in %s, it is cut short or fails its checksum", shardFile(shard))
	}
	return data, nil
}
