package outside

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/client"
)

// The older release writes objects of every kind, in every kind of space, and backs them up.
// This one must have each as it was written, from the disks and from the backup.
func TestAnUpgradeAndARestoreKeepEveryObject(t *testing.T) {
	needOlder(t)
	sh := shape{older: *older, replicas: 3, servers: 6, shards: 8, secure: true, rtt: "a-b=1,b-c=1,a-c=1"}
	c := startCluster(t, evidence(t), sh)
	stocks := []*stock{{space: "default"}}
	if exec.Command(*older, "space", "list", "--help").Run() == nil {
		stocks = append(stocks, c.createSpaces()...)
	}
	db := newLoad(t, c.site).natives[0]
	for _, s := range stocks {
		s.fill(t, db.Space(s.space))
	}
	backup := filepath.Join(t.TempDir(), "backup")
	c.mustOlder("backup", backup)

	c.killAll()
	c.startUpgraded(c.all()...)
	c.await("the upgraded cluster to settle", c.settled)
	upgraded := c.compare(stocks, true)
	c.killAll()

	sh.older = ""
	c = startCluster(t, evidence(t), sh)
	c.must("restore", backup)
	if restored := c.compare(stocks, false); !slices.Equal(restored, upgraded) {
		t.Errorf("the restore has made the spaces %v, and the disks had %v", restored, upgraded)
	}
}

// mustOlder runs the older release's command.
func (c *cluster) mustOlder(args ...string) {
	cmd := c.command(c.t.Context(), args...)
	cmd.Path = c.older
	if out, err := cmd.CombinedOutput(); err != nil {
		c.t.Fatalf("the older theseus %v: %v: %s", args, err, out)
	}
}

// createSpaces makes one of each kind, with the older release.
func (c *cluster) createSpaces() []*stock {
	c.mustOlder("space", "create", "plain", "--shards", "2")
	c.mustOlder("space", "create", "lyon", "--shards", "2", "--home", "a", "--survive", "zone")
	c.mustOlder("space", "create", "market", "--shards", "2", "--home", "b", "--survive", "region", "--transactions")
	c.await("the spaces to settle", c.settled)
	return []*stock{{space: "plain"}, {space: "lyon"}, {space: "market", transactions: true}}
}

// stock is what has been written to a space.
type stock struct {
	space        string
	transactions bool

	mu      sync.Mutex
	objects map[string]client.Object // with no value, if it must be absent
}

const (
	stockedObjects = 240
	longLife       = 10 * time.Hour
)

func (s *stock) fill(t *testing.T, db *client.Client) {
	s.objects = map[string]client.Object{}
	var writers sync.WaitGroup
	for w := range 8 {
		writers.Go(func() {
			for i := w; i < stockedObjects; i += 8 {
				if err := s.write(soon(t, *waitLimit), db, i); err != nil {
					t.Errorf("object %d of %s: %v", i, s.space, err)
				}
			}
		})
	}
	writers.Wait()
}

// write gives an object a name, a size and a history, which its number decides.
func (s *stock) write(ctx context.Context, db *client.Client, i int) error {
	name := fmt.Sprintf([]string{"plain/%d", "{hall}/%d", "{inn}/é \n%d", "\x01\xff/%d", "{%d}", "%01000d", "{hall}/deep/%d"}[i%7], i)
	want := client.Object{Value: make([]byte, oddSize(int64(i)))}
	if i < 24 {
		want.Value = make([]byte, []int{1 << 20, 0}[i/12])
	}
	_, _ = rand.NewChaCha8([32]byte{byte(i), s.space[0]}).Read(want.Value) // it never fails
	var err, first error
	switch i % 12 {
	case 0:
		_, first = db.Put(ctx, name, []byte("overwritten"), client.TTL(time.Hour))
		want.Version, err = db.Put(ctx, name, want.Value)
	case 1:
		_, first = db.Put(ctx, name, want.Value)
		want.Value, err = nil, db.Delete(ctx, name)
	case 2:
		_, first = db.Put(ctx, name, []byte("deleted"))
		first = errors.Join(first, db.Delete(ctx, name))
		want.Version, err = db.Put(ctx, name, want.Value, client.IfAbsent())
	case 3:
		want.Version, err = db.Put(ctx, name, want.Value, client.TTL(longLife))
		want.Expires = time.Now().Add(longLife)
	case 4:
		_, first = db.Put(ctx, name, want.Value)
		want.Version, err = db.Expire(ctx, name, longLife)
		want.Expires = time.Now().Add(longLife)
	case 5:
		_, err = db.Put(ctx, name, want.Value, client.TTL(time.Millisecond))
		want.Value = nil
	case 6:
		_, first = db.Add(ctx, name, int64(i))
		_, err = db.Add(ctx, name, -100)
		want.Value = fmt.Append(nil, i-100)
	case 7:
		want.Version, first = db.Put(ctx, name, want.Value)
		want.Value, err = nil, db.Delete(ctx, name, client.IfVersion(want.Version))
	case 8:
		if s.transactions {
			name = fmt.Sprint("{hall}/bought/", i)
			want.Value = want.Value[:min(len(want.Value), 200<<10)]
			_, err = db.Commit(ctx, client.Put(name, want.Value), client.Put(name+"/price", []byte("5")))
			s.note(name+"/price", client.Object{Value: []byte("5")})
			break
		}
		fallthrough
	default:
		want.Version, err = db.Put(ctx, name, want.Value)
	}
	s.note(name, want)
	return errors.Join(first, err)
}

func (s *stock) note(name string, o client.Object) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.objects[name] = o
}

// compare reads every stock from each region, and returns the spaces' settings.
func (c *cluster) compare(stocks []*stock, sameVersions bool) (settings []string) {
	clients := newLoad(c.t, c.site).natives[:len(c.regions)]
	for _, s := range stocks {
		for _, db := range clients {
			s.check(c.t, db.Space(s.space), sameVersions)
		}
	}
	spaces, err := clients[0].Spaces(soon(c.t, *waitLimit))
	if err != nil || len(spaces) != len(stocks) {
		c.t.Errorf("the spaces are %v: %v", spaces, err)
	}
	for _, s := range spaces {
		settings = append(settings, fmt.Sprint(s.Name, s.Shards, s.Home, s.Survive, s.Transactions))
	}
	return settings
}

func (s *stock) check(t *testing.T, db *client.Client, sameVersions bool) {
	ctx, present := soon(t, *waitLimit), maps.Clone(s.objects)
	for name, want := range s.objects {
		got, err := db.Get(ctx, name)
		if want.Value == nil {
			if delete(present, name); !errors.Is(err, client.ErrNotFound) {
				t.Errorf("%.40q in %s should be absent: %v", name, s.space, err)
			}
		} else if err != nil || !bytes.Equal(got.Value, want.Value) || got.Expires.Sub(want.Expires).Abs() > *waitLimit ||
			bytes.Compare(got.Version, want.Version) < 0 || sameVersions && want.Version != nil && !bytes.Equal(got.Version, want.Version) {
			t.Errorf("%.40q in %s has %d bytes, version %x and expiry %v, and had %d, %x and %v: %v", name, s.space,
				len(got.Value), got.Version, got.Expires, len(want.Value), want.Version, want.Expires, err)
		}
	}
	for name, err := range db.List(ctx, "") {
		if _, found := present[name]; err != nil || !found {
			t.Errorf("the listing of %s has %.40q: %v", s.space, name, err)
		}
		delete(present, name)
	}
	if len(present) > 0 {
		t.Errorf("the listing of %s lacks %d names", s.space, len(present))
	}
}
