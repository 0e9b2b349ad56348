package store

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"path"
	"reflect"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/register"
)

var checkpointPaths = [2]string{path.Join(testDir, storeDir, checkpointFiles[0]), path.Join(testDir, storeDir, checkpointFiles[1])}

// layered is the disk of a server that crashed with every shard in its checkpoint, and later changes to some in the tail.
type layered struct {
	files
	want     contents
	id       quorum.ServerID
	progress uint64
	tail     string
}

const layeredShards = 70

func newLayered(t *testing.T) layered {
	mem, d := vfs.NewCrashableMem(), layered{want: newContents()}
	r, n := mustOpen(t, small(mem)), uint64(0)
	put := func(shard quorum.Shard, name string, size int) uint64 {
		n++
		d.want.objects[object{shard, name}] = version(n, size)
		return r.Put(shard, name, version(n, size))
	}
	record := func(name string, size int) uint64 {
		n++
		d.want.records[name] = version(n, size).Value.Data
		return r.SetRecord(name, d.want.records[name])
	}
	for shard := range quorum.Shard(layeredShards) {
		put(shard, "small", 100)
		put(shard, "large", 3000)
		put(shard, "doomed", 100)
		must(t, r.sync(record(ShardRecord(shard), 60)))
	}
	must(t, r.sync(record("of the server", 2000)))
	must(t, r.checkpoint())

	put(3, "large", 3000)
	record(ShardRecord(5), 60)
	delete(d.want.objects, object{9, "doomed"})
	must(t, r.sync(r.Remove(9, "doomed")))
	for i := range 40 {
		must(t, r.sync(put(quorum.Shard(20+i), "latest", 4000)))
	}
	d.files, d.id, d.progress = readFiles(t, powerCut(mem, 0), testDir), r.ID(), r.Progress()
	d.tail = r.segmentPath(r.last.from.segment + 1)
	return d
}

// withCopies makes a disk with these two copies of the checkpoint.
func (d layered) withCopies(t *testing.T, a, b []byte) vfs.FS {
	return readFiles(t, d.with(t, checkpointPaths[0], a), testDir).with(t, checkpointPaths[1], b)
}

// without returns the checkpoint with a flipped bit in one shard's frame.
func (d layered) without(shard quorum.Shard) []byte {
	data := d.files[checkpointPaths[0]]
	for f := range frames(data, firstFrame(d.files).marker) {
		if f.owner == uint32(shard) {
			return flipped(data, f.offset+f.size()/2)
		}
	}
	panic("no such frame")
}

// forgotten opens a disk, and lists the shards that have no record. The server must be the same, and
// every other shard exactly as it was. Nothing was cleaned, so even the forgotten ones must have all their objects.
func (d layered) forgotten(t *testing.T, disk vfs.FS) (lost []quorum.Shard) {
	t.Helper()
	r := mustOpen(t, small(disk))
	defer r.Close()
	if began := r.Lineage().Running().Progress; r.ID() != d.id || began != d.progress && r.Lineage().Running().Number == 2 {
		t.Fatalf("server %v at %d came back as %v with %v", d.id, d.progress, r.ID(), r.Lineage())
	}
	got, want := contents{objectsOf(r), r.Records()}, d.want.clone()
	for shard := range quorum.Shard(layeredShards) {
		if name := ShardRecord(shard); got.records[name] == nil {
			lost = append(lost, shard)
			delete(want.records, name)
		}
	}
	if !got.equal(want) {
		t.Fatalf("only shards %v have lost their records, and something else is wrong", lost)
	}
	return lost
}

func objectsOf(disk interface {
	Entries(func(quorum.Shard, register.Entry))
	Get(quorum.Shard, string) (register.Version, error)
}) map[object]register.Version {
	all := map[object]register.Version{}
	disk.Entries(func(shard quorum.Shard, e register.Entry) { all[object{shard, e.Name}], _ = disk.Get(shard, e.Name) })
	return all
}

func TestNoDamageToOneCopyCostsAnything(t *testing.T) {
	d := newLayered(t)
	for _, path := range checkpointPaths {
		all := harms(d.files[path], rand.New(rand.NewPCG(9, 9)))
		for at := 0; at < len(d.files[path]); at += 1 + at/4 {
			all[fmt.Sprint("flipped at ", at)] = flipped(d.files[path], at)
		}
		for harm, instead := range all {
			if lost := d.forgotten(t, d.with(t, path, instead)); len(lost) > 0 {
				t.Errorf("%s, %s: shards %v are lost", path, harm, lost)
			}
		}
	}
}

// The tail has a later record of shard 5, which must not give it back its vote.
func TestLosingBothCopiesCostsOnlyThatShard(t *testing.T) {
	d := newLayered(t)
	for _, shard := range []quorum.Shard{0, 3, 5, 9, 20, layeredShards - 1} {
		disk := d.withCopies(t, d.without(shard), d.without(shard))
		for start := range 2 {
			if lost := d.forgotten(t, disk); !slices.Equal(lost, []quorum.Shard{shard}) {
				t.Errorf("without shard %d, start %d has lost %v", shard, start, lost)
			}
		}
		if lost := d.forgotten(t, d.withCopies(t, d.without(shard), d.without(shard^1))); len(lost) > 0 {
			t.Errorf("damage to different shards has cost %v", lost)
		}
	}
}

// Whatever happens to both copies, a shard that keeps its record has forgotten nothing, and a refusal changes nothing.
func TestADamagedCheckpointNeverForgetsSilently(t *testing.T) {
	d, outcomes := newLayered(t), map[string]int{}
	all := harms(d.files[checkpointPaths[0]], rand.New(rand.NewPCG(9, 9)))
	names := slices.Sorted(maps.Keys(all))
	for i, harm := range names {
		for _, other := range []string{harm, names[(i+7)%len(names)], "missing"} {
			disk := d.withCopies(t, all[harm], all[other])
			was := readFiles(t, disk, testDir)
			switch r, err := tryOpen(small(disk)); {
			case errors.Is(err, ErrDamaged) && reflect.DeepEqual(was, readFiles(t, disk, testDir)):
				outcomes["refused"]++
			case err != nil:
				t.Fatalf("%s and %s: %v", harm, other, err)
			default:
				must(t, r.Close())
				outcomes[fmt.Sprint(min(1, len(d.forgotten(t, was.with(t, "", nil)))), " or more shards lost")]++
			}
		}
	}
	if t.Log(outcomes); len(outcomes) < 3 {
		t.Fatal("an outcome is missing")
	}
}

// Such a disk is set aside, and still gives a recovery all that its sound parts have.
func TestALossThatAnyShardMayShareCostsTheDisk(t *testing.T) {
	d := newLayered(t)
	for what, tc := range map[string]struct {
		disk    vfs.FS
		mayLack int
	}{
		"the checkpoint":         {disk: d.withCopies(t, nil, nil)},
		"a record of the server": {disk: d.withCopies(t, d.without(noShard), d.without(noShard))},
		"a commit of the tail":   {d.with(t, d.tail, flipped(d.files[d.tail], 0)), 1},
		"a segment of the tail":  {d.with(t, d.tail, nil), smallSegment/4000 + 1},
	} {
		if _, err := tryOpen(small(tc.disk)); !errors.Is(err, ErrDamaged) {
			t.Errorf("without %s, a start gives %v", what, err)
		}
		remains, err := OpenRemains(small(tc.disk))
		must(t, err)
		got, want := objectsOf(remains), maps.Clone(d.want.objects)
		maps.DeleteFunc(want, func(o object, _ register.Version) bool { return o.name == "latest" && got[o].Tag.IsZero() })
		if len(want) < len(d.want.objects)-tc.mayLack || !reflect.DeepEqual(got, want) || !bytes.Equal(remains.Records()[ShardRecord(5)], d.want.records[ShardRecord(5)]) {
			t.Errorf("without %s, %d objects are found of %d, or something is outdated", what, len(got), len(d.want.objects))
		}
		remains.Close()
	}
}

// Each operation of a start on a damaged disk is refused in turn, and the power
// is then cut or not. A refusal must not pass for more damage, and so cost votes or values.
func TestARefusalCostsNoShard(t *testing.T) {
	d := newLayered(t)
	source := readFiles(t, d.withCopies(t, d.without(5), d.without(5)), testDir)
	for nth := int64(1); ; nth++ {
		mem := source.synced(t)
		faulty, refused := refuseNth(mem, nth)
		r, err := tryOpen(small(faulty))
		if err == nil {
			err = r.Close()
		}
		if err != nil && !errors.Is(err, ErrFailing) {
			t.Fatalf("%+v was refused, and the start said: %v", refused.Load(), err)
		}
		for _, disk := range []vfs.FS{powerCut(mem, uint64(nth)), mem} {
			if !slices.Equal(d.forgotten(t, disk), []quorum.Shard{5}) {
				t.Fatalf("refusing %+v cost shards", refused.Load())
			}
		}
		if refused.Load() == nil {
			return
		}
	}
}

// A client knows this format, and can put what looks like a later commit in a value.
func TestAValueCannotPassForACommit(t *testing.T) {
	mem := vfs.NewMem()
	r := mustOpen(t, small(mem))
	forged := (&change{kind: dropShard}).append(beginFrame(nil))
	frame{marker: r.marker + 1, owner: 1, progress: r.Progress() + 2}.seal(forged, 0)
	must(t, r.sync(r.Put(0, "x", version(1, 100))))
	must(t, r.sync(r.Put(0, "y", register.Version{Tag: register.Tag{Time: 2}, Value: register.Value{Data: forged, Sum: checksum(forged)}})))
	_, err := r.index.segments[1].file.WriteAt(make([]byte, frameHeaderSize), int64(r.index.get(object{0, "y"}).at.offset)-frameHeaderSize)
	must(t, errors.Join(err, r.Close()))
	if got := objectsOf(mustOpen(t, small(mem))); len(got) != 1 || !reflect.DeepEqual(got[object{0, "x"}], version(1, 100)) {
		t.Fatalf("after a torn commit, it has %d objects", len(got))
	}
}

// The index is so large that no checkpoint is due. Commits come in the middle of the last one, and fill segments that are empty at once.
func TestACheckpointNeedsAllOfItsTail(t *testing.T) {
	var during atomic.Pointer[func()]
	mem := vfs.NewCrashableMem()
	r := mustOpen(t, small(before(mem, func(op errorfs.Op) error {
		if f := during.Load(); op.Kind == errorfs.OpFileWriteAt && f != nil && during.CompareAndSwap(f, nil) {
			(*f)()
		}
		return nil
	})))
	for n := range 1000 {
		r.Put(0, fmt.Sprintf("%01000d", n), register.Version{Tag: register.Tag{Time: 1}, Value: register.Value{Deleted: true}})
	}
	must(t, r.sync(r.Put(1, "x", version(1, 100))))
	during.Store(new(func() {
		for n := range uint64(4) {
			must(t, r.sync(r.Put(1, "x", version(n+2, smallSegment))))
		}
	}))
	must(t, r.checkpoint())
	must(t, r.clean(true))
	disk := readFiles(t, powerCut(mem, 0), testDir)
	if got, err := mustOpen(t, small(disk.with(t, "", nil))).Get(1, "x"); err != nil || got.Tag.Time != 5 {
		t.Fatalf("it has tag %v and error %v", got.Tag, err)
	}
	// The checkpoint has the last commit's tag, so the disk can't pass for an earlier state.
	if _, err := tryOpen(small(disk.with(t, r.segmentPath(r.index.end.segment), nil))); !errors.Is(err, ErrDamaged) {
		t.Fatalf("without the last segment: %v", err)
	}
}

func TestALogThatHasGoneIsNoEmptyLog(t *testing.T) {
	mem := vfs.NewMem()
	r := mustOpen(t, small(mem))
	must(t, errors.Join(r.sync(r.Put(0, "x", version(1, 100))), r.Close(), mem.Remove(r.segmentPath(1))))
	if _, err := tryOpen(small(mem)); !errors.Is(err, ErrDamaged) {
		t.Fatalf("a start gives %v", err)
	}
}
