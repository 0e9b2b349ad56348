package store

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"reflect"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/register"
)

// files is the contents of a data folder, by path.
type files map[string][]byte

func readFiles(t testing.TB, fs vfs.FS, dir string) files {
	all := files{}
	names, err := fs.List(dir)
	must(t, err)
	for _, name := range names {
		path := fs.PathJoin(dir, name)
		if info, err := fs.Stat(path); err == nil && info.IsDir() {
			for path, data := range readFiles(t, fs, path) {
				all[path] = data
			}
			continue
		}
		f, err := fs.Open(path)
		must(t, err)
		all[path], err = io.ReadAll(f)
		must(t, errors.Join(err, f.Close()))
	}
	return all
}

// with makes a disk on which one file holds data instead, or is missing if that is nil.
func (all files) with(t testing.TB, changed string, instead []byte) vfs.FS {
	fs := vfs.NewMem()
	for path, data := range all {
		if path == changed {
			if data = instead; data == nil {
				continue
			}
		}
		must(t, fs.MkdirAll(fs.PathDir(path), 0o700))
		f, err := fs.Create(path, vfs.WriteCategoryUnspecified)
		must(t, err)
		_, err = f.Write(append([]byte{}, data...))
		must(t, errors.Join(err, f.Close()))
	}
	return fs
}

// synced makes a disk on which all the files would survive a power cut.
func (all files) synced(t *testing.T) *vfs.MemFS {
	mem := vfs.NewCrashableMem()
	for path, data := range all {
		dir := folder{mem, mem.PathDir(path)}
		must(t, dir.make())
		f, err := mem.Create(path, vfs.WriteCategoryUnspecified)
		must(t, err)
		_, err = f.Write(append([]byte{}, data...))
		must(t, errors.Join(err, f.Sync(), f.Close(), dir.sync()))
	}
	return mem
}

// livedIn returns the disk of a server that crashed with data in segments before its checkpoint
// and in several of the tail, some of which had been used before. It also returns the path of the tail's first.
func livedIn(t *testing.T) (disk files, h history, last uint64, tail string) {
	mem := vfs.NewCrashableMem()
	r, h, rng := mustOpen(t, small(mem)), history{}, rand.New(rand.NewPCG(4, 4))
	must(t, h.live(r, rng, 35))
	must(t, r.checkpoint())
	must(t, h.extend(r, rng, 9))
	if from := r.last.from.segment; r.index.end.segment <= from || len(r.index.segments) <= int(r.index.end.segment-from)+1 {
		t.Fatal("the disk lacks a kind of segment")
	}
	return readFiles(t, powerCut(mem, 0), testDir), h, r.Progress(), r.segmentPath(r.last.from.segment)
}

func inTail(path, tail string) bool { return strings.HasSuffix(path, segmentSuffix) && path >= tail }

// harms lists damaged forms of a file: missing, cut short, and with a bit flipped.
func harms(data []byte, rng *rand.Rand) map[string][]byte {
	all := map[string][]byte{"missing": nil, "empty": {}}
	for i := 0; i < 40 && len(data) > 0; i++ {
		at := rng.IntN(len(data))
		if i%2 == 0 { // the newest commits are at the end
			at = len(data) - 1 - rng.IntN(min(len(data), 200))
		}
		if i%4 < 1 || i%8 == 1 {
			all[fmt.Sprint("cut at ", at)] = data[:at]
			continue
		}
		flipped := append([]byte{}, data...)
		flipped[at] ^= 1 << rng.IntN(8)
		all[fmt.Sprint("flipped at ", at)] = flipped
	}
	return all
}

// Damage to any file is refused, or does no harm, or leaves exactly an earlier
// state under that state's own Progress, or costs values that can be put back.
// Outside the identity and the tail of the log, it costs nothing but values.
func TestDamagedFiles(t *testing.T) {
	disk, h, last, tail := livedIn(t)
	h.check(t, disk.with(t, "", nil), last)
	seen := map[string]bool{}
	for path, data := range disk {
		outcomes := map[string]int{}
		for harm, instead := range harms(data, rand.New(rand.NewPCG(5, uint64(len(data))))) {
			outcome, err := openDamaged(t, disk.with(t, path, instead), h, last)
			mild := outcome == "harmless" || outcome == "found by reading" && strings.HasSuffix(path, segmentSuffix)
			if seen[outcome] = true; err == nil && !mild && !inTail(path, tail) && !strings.HasSuffix(path, identityFile) {
				err = errors.New(outcome)
			}
			if err != nil {
				t.Errorf("%s, %s: %v", path, harm, err)
			}
			outcomes[outcome]++
		}
		t.Log(path, outcomes)
	}
	if len(seen) < 4 {
		t.Fatalf("the only outcomes are %v", seen)
	}
}

func openDamaged(t *testing.T, fs vfs.FS, h history, last uint64) (outcome string, err error) {
	was := readFiles(t, fs, testDir)
	r, err := tryOpen(small(fs))
	if errors.Is(err, ErrDamaged) {
		for path, now := range readFiles(t, fs, testDir) {
			if string(now) != string(was[path]) {
				return "", fmt.Errorf("refused, but %s was changed", path)
			}
			delete(was, path)
		}
		if len(was) > 0 {
			return "", errors.New("refused, but files were removed")
		}
		return "refused", nil
	}
	if err != nil {
		return "", err
	}
	defer r.Close()
	got, err := readAll(t, r.Store)
	at := r.Lineage().Running().Progress
	switch {
	case errors.Is(err, ErrBadValue) && at < last:
		return "earlier state", repairAll(t, r, h[at])
	case errors.Is(err, ErrBadValue):
		return "found by reading", repairAll(t, r, h[at])
	case err != nil:
		return "", err
	case !got.equal(h[at]):
		return "", fmt.Errorf("wrong contents for progress %d", at)
	case at < last:
		return "earlier state", nil
	}
	return "harmless", nil
}

// repairAll requires that every object of want is either read correctly, or reported
// as a bad value under its right tag. Putting the bad ones back must restore the whole.
func repairAll(t *testing.T, r *rig, want contents) error {
	seq := r.synced.Load()
	for o, v := range want.objects {
		got, err := r.Get(o.shard, o.name)
		if errors.Is(err, ErrBadValue) && reflect.DeepEqual(got, register.Version{Tag: v.Tag, Value: register.Value{Damaged: true}}) {
			seq = r.Put(o.shard, o.name, v)
		} else if err != nil || !reflect.DeepEqual(got, v) {
			return fmt.Errorf("%v has tag %v, and is read with tag %v, %d bytes and error %v", o, v.Tag, got.Tag, len(got.Value.Data), err)
		}
	}
	if err := r.sync(seq); err != nil {
		return err
	}
	if got, err := readAll(t, r.Store); err != nil || !got.equal(want) {
		return fmt.Errorf("wrong contents after the repair, or error %v", err)
	}
	return nil
}

// A flip in any byte of the tail but a value's or the last commit's is noticed. It never passes for the end of the log.
func TestAGapInTheLogIsNoEndOfIt(t *testing.T) {
	disk, _, last, tail := livedIn(t)
	m, err := parseSummary(firstFrame(disk).body)
	must(t, err)
	for path, data := range disk {
		for f := range frames(data, m.logMarker) {
			if !inTail(path, tail) || f.progress <= m.from.progress || f.progress == last {
				continue
			}
			for _, at := range []int{0, 9, 15, 21, 25, 29, 33, f.size() - 1} {
				if _, err := tryOpen(small(disk.with(t, path, flipped(data, f.offset+at)))); !errors.Is(err, ErrDamaged) {
					t.Fatalf("byte %d of commit %d of %d: %v", at, f.progress, last, err)
				}
			}
		}
	}
}

func firstFrame(disk files) frame {
	f, _ := parseFrame(disk[checkpointPaths[0]])
	return f
}

func flipped(data []byte, at int) []byte {
	data = append([]byte{}, data...)
	data[at] ^= 1
	return data
}

func TestScrubFindsWhatNobodyReads(t *testing.T) {
	mem := vfs.NewMem()
	r := mustOpen(t, Options{FS: mem})
	for n := range uint64(60) {
		r.Put(0, fmt.Sprint(100+n), version(n+1, 50<<10))
	}
	must(t, r.sync(60))
	must(t, r.sync(r.SetRecord("later", []byte{1}))) // the last commit could pass for a torn one
	must(t, r.Close())
	r.loseParity(t, 1)
	disk := readFiles(t, mem, testDir)
	for path, data := range disk {
		if strings.HasSuffix(path, segmentSuffix) {
			data[len(data)*9/10] ^= 1
		}
	}
	var reported atomic.Pointer[register.Entry]
	r = mustOpen(t, Options{FS: disk.with(t, "", nil), tick: 10 * time.Millisecond, BadValue: func(_ quorum.Shard, name string, tag register.Tag) {
		reported.Store(&register.Entry{Name: name, Tag: tag})
	}})
	eventually(t, "the scrub reports the value", func() bool { return reported.Load() != nil })
	e := reported.Load()
	if got, err := r.Get(0, e.Name); !errors.Is(err, ErrBadValue) || got.Tag != e.Tag || e.Name != fmt.Sprint(99+e.Tag.Time) {
		t.Fatalf("the scrub reported %+v, which is read with tag %v and error %v", e, got.Tag, err)
	}
	must(t, r.Close()) // the disk has not failed
}

func TestValueThatFailsItsSumIsNotReturned(t *testing.T) {
	r, v := mustOpen(t, Options{FS: vfs.NewMem()}), version(1, 100)
	v.Value.Data[7] ^= 1
	must(t, r.sync(r.Put(0, "x", v)))
	if got, err := r.Get(0, "x"); !errors.Is(err, ErrBadValue) || got.Value.Data != nil || !got.Value.Damaged || got.Tag != v.Tag || r.Close() != nil {
		t.Fatalf("got %d bytes and %v", len(got.Value.Data), err)
	}
}
