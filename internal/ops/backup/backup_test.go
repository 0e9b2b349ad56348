package backup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/lab/testutil/bubble"
)

// fake is a cluster that refuses every third call.
type fake struct {
	mu      sync.Mutex
	objects map[string][]byte
	calls   int
	sent    map[string]int                        // writes that were not refused
	put     func(name string, value []byte) error // in place of a plain write
	broken  string                                // an object that is never readable
}

func holding(objects map[string][]byte) *fake { return &fake{objects: objects, sent: map[string]int{}} }

func (f *fake) enter() (refused bool) {
	f.mu.Lock()
	f.calls++
	return f.calls%3 == 0
}

func (f *fake) ListPage(_ context.Context, prefix, cursor string, _ int) (page client.Page, err error) {
	defer f.mu.Unlock()
	if f.enter() {
		return page, client.ErrUnavailable
	}
	if cursor == "" {
		return client.Page{Cursor: "\x00"}, nil // a page may be empty
	}
	for _, name := range slices.Sorted(maps.Keys(f.objects)) {
		if name > cursor && strings.HasPrefix(name, prefix) {
			if page.Names = append(page.Names, name); len(page.Names) == 50 {
				page.Cursor = name
				break
			}
		}
	}
	return page, nil
}

func (f *fake) GetMany(_ context.Context, names ...string) (map[string]client.Object, error) {
	defer f.mu.Unlock()
	if f.enter() || slices.Contains(names, f.broken) {
		return nil, client.ErrUnavailable
	}
	found := map[string]client.Object{}
	for _, name := range names {
		if value, ok := f.objects[name]; ok {
			found[name] = client.Object{Value: value}
		}
	}
	return found, nil
}

func (f *fake) Put(_ context.Context, name string, value []byte, _ ...client.WriteOption) (client.Version, error) {
	defer f.mu.Unlock()
	if f.enter() {
		return nil, client.ErrUnavailable
	}
	if f.sent[name]++; f.put != nil {
		return nil, f.put(name, value)
	}
	f.objects[name] = value
	return nil, nil
}

var options = Options{Parallel: 64, Timeout: time.Minute}

func sample(count, size int) map[string][]byte {
	objects := map[string][]byte{}
	for i := range count {
		objects[fmt.Sprint("o/\xff\n", i)] = bytes.Repeat([]byte{byte(i)}, size)
	}
	return objects
}

func taken(t *testing.T, objects map[string][]byte, prefix string) (*Backup, string) {
	t.Helper()
	dir := filepath.Join(t.TempDir(), "new")
	if _, err := Take(t.Context(), holding(objects), dir, prefix, options); err != nil {
		t.Fatal(err)
	}
	b, err := Open(t.Context(), dir, nil)
	if err != nil {
		t.Fatal(err)
	}
	return b, dir
}

func TestRoundTrip(t *testing.T) {
	for _, objects := range []map[string][]byte{sample(0, 0), sample(300, 1), sample(40, client.MaxValue)} {
		b, dir := taken(t, objects, "")
		target := holding(map[string][]byte{})
		out, err := b.Restore(t.Context(), target, Refuse, options)
		if err != nil || int(out.Written) != len(objects) || !maps.EqualFunc(objects, target.objects, bytes.Equal) {
			t.Errorf("%d objects in %d parts: %+v, %v", len(objects), b.Parts, out, err)
		}
		if _, err := Take(t.Context(), target, dir, "", options); err == nil {
			t.Error("a second backup went into the same folder")
		}
	}
}

func TestAnyDamageIsRefused(t *testing.T) {
	_, dir := taken(t, sample(3, 4), "")
	for _, file := range []string{partFile(0), manifestFile, sumsFile} {
		path := filepath.Join(dir, file)
		good, _ := os.ReadFile(path)
		refused := func(what string, damage error) {
			if _, err := Open(t.Context(), dir, nil); damage != nil || !errors.Is(err, ErrDamaged) && !errors.Is(err, ErrIncomplete) {
				t.Fatalf("%s %s: %v, %v", file, what, damage, err)
			}
		}
		for i := range good {
			flipped := bytes.Clone(good)
			flipped[i] ^= 1
			refused(fmt.Sprint("changed at ", i), os.WriteFile(path, flipped, 0o600))
			refused(fmt.Sprint("cut at ", i-1), os.WriteFile(path, good[:max(0, i-1)], 0o600))
		}
		refused("removed", os.Remove(path))
		if err := os.WriteFile(path, good, 0o600); err != nil {
			t.Fatal(err)
		}
	}
}

func TestABackupThatMissedAnObjectIsUnfinished(t *testing.T) {
	source, dir := holding(sample(200, 1)), t.TempDir()
	source.broken = "o/\xff\n77"
	if _, err := Take(t.Context(), source, dir, "", Options{Parallel: 64, Timeout: 300 * time.Millisecond}); !errors.Is(err, client.ErrUnavailable) {
		t.Fatal(err)
	}
	if _, err := Open(t.Context(), dir, nil); !errors.Is(err, ErrIncomplete) {
		t.Fatal(err)
	}
}

func TestExistingObjects(t *testing.T) {
	b, _ := taken(t, map[string][]byte{"p/a": []byte("old"), "p/b": []byte("old"), "q": []byte("old")}, "p/")
	for _, c := range []struct {
		has      string
		existing Existing
		err      error
		want     string
	}{
		{"p/a", Refuse, ErrNotEmpty, "map[p/a:new]"},
		{"p/a", Keep, nil, "map[p/a:new p/b:old]"},
		{"p/a", Overwrite, nil, "map[p/a:old p/b:old]"},
		{"q", Refuse, nil, "map[p/a:old p/b:old q:new]"},
	} {
		target := holding(map[string][]byte{c.has: []byte("new")})
		_, err := b.Restore(t.Context(), target, c.existing, options)
		if got := fmt.Sprintf("%s", target.objects); !errors.Is(err, c.err) || got != c.want {
			t.Errorf("%s, with %s there: %s, %v", c.existing, c.has, got, err)
		}
	}
}

func TestAnUnknownWriteIsNeverResent(t *testing.T) {
	old := []byte("old")
	b, _ := taken(t, map[string][]byte{"landed": old, "lost": old, "overwritten": old}, "")
	target := holding(map[string][]byte{})
	target.put = func(name string, value []byte) error {
		switch name {
		case "landed":
			target.objects[name] = value
		case "overwritten":
			target.objects[name] = []byte("an application's")
		}
		return client.ErrUnknown
	}
	out, err := b.Restore(t.Context(), target, Refuse, options)
	if err != nil || out.Written != 1 || !slices.Equal(out.Doubtful, []string{"lost", "overwritten"}) {
		t.Errorf("%+v, %v", out, err)
	}
	if !maps.Equal(target.sent, map[string]int{"landed": 1, "lost": 1, "overwritten": 1}) {
		t.Errorf("sent %v", target.sent)
	}
}

func TestAnUnknownOverwriteIsNamedThoughTheBytesAreThere(t *testing.T) {
	b, _ := taken(t, map[string][]byte{"same": []byte("v")}, "")
	target := holding(map[string][]byte{"same": []byte("v")})
	target.put = func(string, []byte) error { return client.ErrUnknown }
	if out, err := b.Restore(t.Context(), target, Overwrite, options); err != nil || out.Written != 0 || !slices.Equal(out.Doubtful, []string{"same"}) {
		t.Errorf("%+v, %v", out, err)
	}
}

// rationed is a cluster that gives only two objects in a call, as a token's rate of bytes may.
type rationed struct{ *fake }

func (r rationed) GetMany(ctx context.Context, names ...string) (map[string]client.Object, error) {
	found, err := r.fake.GetMany(ctx, names[:min(2, len(names))]...)
	if len(names) > 2 {
		err = client.ErrUnavailable
	}
	return found, err
}

func TestABackupKeepsWhatABatchDidRead(t *testing.T) {
	m, err := Take(t.Context(), rationed{holding(sample(6, 1))}, t.TempDir(), "", Options{Parallel: 64, Timeout: 5 * time.Second})
	if err != nil || m.Objects != 6 {
		t.Errorf("%d objects, %v", m.Objects, err)
	}
}

func TestARestoreWaitsForRoom(t *testing.T) {
	b, _ := taken(t, sample(1, 1), "")
	target := holding(map[string][]byte{})
	target.put = func(string, []byte) error { target.put = nil; return client.ErrFull }
	if out, err := b.Restore(t.Context(), target, Refuse, options); err != nil || out.Written != 1 || len(target.objects) != 1 {
		t.Errorf("%+v, %v", out, err)
	}
}

func TestAnObjectThatExpiresBetweenTriesOverwritesNothing(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		target := holding(map[string][]byte{"login": []byte("live")})
		target.put = func(string, []byte) error { target.put = nil; time.Sleep(time.Minute); return client.ErrUnavailable }
		r := &restorer{Options: Options{Timeout: time.Hour}, cluster: target, existing: Overwrite}
		err := r.restore(t.Context(), "login", client.Object{Value: []byte("old"), Expires: time.Now().Add(time.Second)})
		if err != nil || r.outcome.Expired != 1 || string(target.objects["login"]) != "live" {
			t.Errorf("%+v, %v, and it left %q", r.outcome, err, target.objects["login"])
		}
	})
}
