package store

import (
	"errors"
	"os"
	"path/filepath"
	"reflect"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/register"
)

func TestRefusedFolderIsUnchanged(t *testing.T) {
	used := func(dir, region string) { must(t, mustOpen(t, Options{Dir: dir, Region: region}).Close()) }
	write := func(dir, name string, data []byte) { must(t, os.WriteFile(filepath.Join(dir, name), data, 0o600)) }
	for name, c := range map[string]struct {
		want    error
		prepare func(dir string)
	}{
		"in use":         {ErrTaken, func(dir string) { mustOpen(t, Options{Dir: dir, Region: "a"}) }},
		"other files":    {ErrForeign, func(dir string) { write(dir, "thesis.tex", []byte("mine")) }},
		"another region": {ErrForeign, func(dir string) { used(dir, "b") }},
		"a newer format": {ErrVersion, func(dir string) {
			used(dir, "a")
			write(dir, identityFile, sealIdentity([]byte("theseus disk format 99\nanything\n")))
		}},
		"an older format": {ErrVersion, func(dir string) {
			used(dir, "a")
			write(dir, identityFile, identity{oldestFormat - 1, 7, "a"}.encode())
		}},
		"another server's data": {ErrDamaged, func(dir string) {
			used(dir, "a")
			write(dir, identityFile, identity{diskFormat, 7, "a"}.encode())
		}},
		"data gone": {ErrDamaged, func(dir string) {
			used(dir, "a")
			must(t, os.RemoveAll(filepath.Join(dir, storeDir)))
		}},
	} {
		dir := t.TempDir()
		c.prepare(dir)
		was := readFiles(t, vfs.Default, dir)
		if _, err := tryOpen(Options{Dir: dir, Region: "a"}); !errors.Is(err, c.want) {
			t.Errorf("%s: got %v, want %v", name, err, c.want)
		}
		if !reflect.DeepEqual(was, readFiles(t, vfs.Default, dir)) {
			t.Errorf("%s: the folder was changed", name)
		}
	}
}

func TestSetAside(t *testing.T) {
	dir := t.TempDir()
	kept := Options{Dir: filepath.Join(dir, setAsideDir)}
	for range 2 {
		old := mustOpen(t, Options{Dir: dir})
		if old.Lineage().Running().Number != 1 {
			t.Fatal("the server is not a new one")
		}
		if err := SetAside(Options{Dir: dir}); !errors.Is(err, ErrTaken) {
			t.Fatalf("setting aside a running server: %v", err)
		}
		must(t, old.Close())
		must(t, SetAside(Options{Dir: dir}))
		aside := mustOpen(t, kept)
		if must(t, aside.Close()); aside.ID() != old.ID() {
			t.Fatalf("set aside %v, not %v", aside.ID(), old.ID())
		}
	}
	must(t, Discard(Options{Dir: dir}, SetAsideDisk{Dir: kept.Dir}))
	if _, err := os.Stat(kept.Dir); !errors.Is(err, os.ErrNotExist) {
		t.Fatalf("after discarding: %v", err)
	}
}

func TestStartingAfreshAfterDamage(t *testing.T) {
	opts := Options{Dir: t.TempDir(), tick: time.Hour}
	r := mustOpen(t, opts)
	must(t, r.sync(r.Put(0, "x", version(1, 10<<10))))
	for _, name := range checkpointFiles {
		must(t, os.Truncate(filepath.Join(opts.Dir, storeDir, name), 100))
	}
	if err := r.clean(false); !errors.Is(err, ErrDamaged) {
		t.Fatalf("with half of each checkpoint: %v", err)
	}
	if _, err := r.Get(0, "x"); !errors.Is(err, ErrDamaged) || !errors.Is(r.Close(), ErrDamaged) {
		t.Fatalf("reading afterwards: %v", err)
	}
	must(t, SetAside(opts))
	if mustOpen(t, opts).ID() == r.ID() {
		t.Fatal("the damaged server came back")
	}
}

// Wherever SetAside stops, the old server is whole: in its place, or set aside.
func TestInterruptedSetAside(t *testing.T) {
	for stopAt, finished := 0, false; !finished; stopAt++ {
		dir := t.TempDir()
		old := mustOpen(t, Options{Dir: dir})
		must(t, old.Close())
		ops := 0
		finished = nil == folder{before(vfs.Default, func(op errorfs.Op) error {
			if ops++; ops > stopAt {
				return errorfs.ErrInjected
			}
			return nil
		}), dir}.setAside()
		now := mustOpen(t, Options{Dir: dir})
		if now.ID() == old.ID() && !finished {
			continue
		}
		if aside := mustOpen(t, Options{Dir: filepath.Join(dir, setAsideDir)}); aside.ID() != old.ID() {
			t.Fatalf("stopped at step %d: %v is in place and %v set aside, and %v is lost", stopAt, now.ID(), aside.ID(), old.ID())
		}
	}
}

// The first disk to be set aside may hold the last copy of a shard.
func TestEverySetAsideDiskIsKeptAndCanBeRead(t *testing.T) {
	opts, want := Options{Dir: t.TempDir()}, map[quorum.ServerID]register.Version{}
	for n := range uint64(3) {
		r := mustOpen(t, opts)
		want[r.ID()] = version(n+1, 2000)
		must(t, r.sync(r.Put(7, "x", want[r.ID()])))
		must(t, r.Close())
		must(t, SetAside(opts))
	}
	disks, err := SetAsideDisks(opts)
	if must(t, err); len(disks) != len(want) {
		t.Fatalf("%v are kept, of %d", disks, len(want))
	}
	for _, disk := range disks {
		remains, err := OpenRemains(Options{Dir: disk.Dir})
		must(t, err)
		if got, err := remains.Get(7, "x"); err != nil || remains.ID() != disk.ID || !reflect.DeepEqual(got, want[disk.ID]) {
			t.Errorf("%s has tag %v and error %v", filepath.Base(disk.Dir), got.Tag, err)
		}
		remains.Close()
	}
}
