package store

import (
	"errors"
	"reflect"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/register"
)

// A retraction puts a lower tag over a higher one, or removes the object, and a pull may put a
// tag with no value. Each must last through a replay, cleaning and a checkpoint.
func TestALowerTagOrATagAloneReplacesAnObject(t *testing.T) {
	opts := Options{Dir: testDir, FS: vfs.NewMem(), tick: time.Hour}
	r, high := mustOpen(t, opts), map[string]register.Version{}
	want := map[string]register.Version{
		"lower": version(1, 8<<10), "removed": {}, "untouched": version(9, 32<<10),
		"tag alone": {Tag: register.Tag{Time: 10}, Value: register.Value{Damaged: true}},
	}
	for name := range want {
		high[name] = version(9, 32<<10)
	}
	for name, v := range high {
		must(t, r.sync(r.Put(0, name, v)))
	}
	r.Put(0, "lower", want["lower"])
	r.Put(0, "tag alone", want["tag alone"])
	must(t, r.sync(r.Remove(0, "removed")))

	check := func() {
		t.Helper()
		listed := map[string]register.Entry{}
		r.Entries(func(_ quorum.Shard, e register.Entry) { listed[e.Name] = e })
		for name, v := range want {
			got, err := r.Get(0, name)
			if e := listed[name]; !reflect.DeepEqual(got, v) || errors.Is(err, ErrBadValue) != v.Value.Damaged || e.Tag != v.Tag || e.Damaged != v.Value.Damaged {
				t.Fatalf("%s is listed as %+v, and read with tag %v and error %v", name, e, got.Tag, err)
			}
		}
		must(t, r.Close())
	}
	check()
	r = mustOpen(t, opts)
	r.ReclaimEagerly(1)
	if must(t, r.clean(false)); r.index.segments[1] != nil {
		t.Fatal("the first segment was not cleaned")
	}
	check()
	r = mustOpen(t, opts)
	check()
}
