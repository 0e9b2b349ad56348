package store

import (
	"bytes"
	"errors"
	"fmt"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/register"
)

// newShardedTable is a oneTable that also has a record for each of many shards.
func newShardedTable(t *testing.T) (oneTable, map[string][]byte) {
	mem, records := vfs.NewMem(), map[string][]byte{}
	r, d := mustOpen(t, Options{FS: mem, tick: time.Hour}), oneTable{objects: map[object]register.Version{}}
	for n := range 300 {
		o, name := object{quorum.Shard(n), fmt.Sprint("object-", n)}, fmt.Sprint("shard/", n)
		d.objects[o], records[name] = version(uint64(n+1), 100), version(uint64(n+1000), 60).Value.Data
		r.Put(o.shard, o.name, d.objects[o])
		r.SetRecord(name, records[name])
	}
	r.SetRecord("shard/7", nil)
	delete(records, "shard/7")
	must(t, r.sync(r.Remove(0, "absent")))
	must(t, r.compactAll(t.Context()))
	must(t, r.Close())
	d.files, d.id, d.progress = readFiles(t, mem, testDir), r.ID(), r.Progress()
	for path := range d.files {
		if strings.HasSuffix(path, ".sst") {
			d.table = path
		}
	}
	return d, records
}

func (d oneTable) dataBlocks(t *testing.T) (middles []int) {
	opts := newStore(Options{FS: vfs.NewMem()}).engineOptions()
	opts.EnsureDefaults()
	reader, err := sstable.NewMemReader(d.files[d.table], opts.MakeReaderOptions())
	must(t, err)
	defer reader.Close()
	layout, err := reader.Layout()
	must(t, err)
	for _, block := range layout.Data {
		middles = append(middles, int(block.Offset+block.Length/2))
	}
	return middles
}

// Whatever belongs to one shard lies in a table's data blocks: its heads, its values and its
// record. So if no such block costs a vote, no single fault can cost just some shards' votes.
func TestNoDataBlockCostsAVote(t *testing.T) {
	d, records := newShardedTable(t)
	blocks := d.dataBlocks(t)
	for i, at := range blocks {
		opts := Options{Dir: testDir, FS: d.with(t, d.table, d.flipped(at)), tick: time.Hour}
		if _, err := Rebuild(t.Context(), opts); err != nil {
			t.Errorf("block %d of %d: %v", i, len(blocks), err)
			continue
		}
		r, listed := mustOpen(t, opts), 0
		got, err := r.Records()
		if err != nil || r.ID() != d.id || r.Lineage().Running().Progress != d.progress || !reflect.DeepEqual(got, records) {
			t.Fatalf("block %d: it came back as %v with %v, %d records and error %v", i, r.ID(), r.Lineage(), len(got), err)
		}
		must(t, r.Entries(func(shard quorum.Shard, e register.Entry) {
			if e.Tag == d.objects[object{shard, e.Name}].Tag {
				listed++
			}
		}))
		if must(t, r.Close()); listed != len(d.objects) {
			t.Fatalf("block %d: %d of %d tags are left", i, listed, len(d.objects))
		}
	}
	if len(blocks) < 20 {
		t.Fatalf("the table has only %d blocks", len(blocks))
	}
}

// Two faults that take both copies of a record, or of a head, leave the disk unproved.
func TestLosingBothCopiesLeavesTheDiskUnproved(t *testing.T) {
	d, records := newShardedTable(t)
	plain := d.objects[object{9, "object-9"}].Tag
	plain.RMW = 0
	for what, pattern := range map[string][]byte{"record": records["shard/9"], "head": plain.Append(nil)} {
		table := d.files[d.table]
		data, first, last := bytes.Clone(table), bytes.Index(table, pattern), bytes.LastIndex(table, pattern)
		if first == last {
			t.Fatalf("there are not two copies of a %s", what)
		}
		data[first] ^= 1
		data[last] ^= 1
		if _, err := Rebuild(t.Context(), Options{Dir: testDir, FS: d.with(t, d.table, data)}); !errors.Is(err, ErrDamaged) {
			t.Errorf("without a %s, the rebuild gives %v", what, err)
		}
	}
}
