package security

import (
	"bytes"
	"errors"
	"fmt"
	"net/http"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/auth"
	"github.com/theseus-mem/theseus/internal/lab/cluster"
	"github.com/theseus-mem/theseus/internal/lab/cluster/clustertest"
	"github.com/theseus-mem/theseus/internal/lab/testutil"
)

// smallDisk mounts a file system of the given size, which takes root.
func smallDisk(t *testing.T, mb int) string {
	dir := t.TempDir()
	if err := unix.Mount("tmpfs", dir, "tmpfs", 0, fmt.Sprintf("size=%dm", mb)); err != nil {
		testutil.Lacks(t, "a small file system, which takes root (%v)", err)
	}
	t.Cleanup(func() { _ = unix.Unmount(dir, unix.MNT_DETACH) })
	return dir
}

// startEach starts a server in each of the regions, as prepare adjusts it, and visits the first.
func startEach(t *testing.T, opts cluster.Options, regions string, prepare func(i int, spec *cluster.Spec) (disk string)) site {
	specs, disks := make([]cluster.Spec, len(regions)), make([]string, len(regions))
	for i := range specs {
		specs[i].Region = regions[i : i+1]
		disks[i] = prepare(i, &specs[i])
	}
	c := clustertest.New(t, opts)
	for i, spec := range specs {
		s := must(c.Prepare(spec))(t)
		if disks[i] != "" {
			s.DataDir = filepath.Join(disks[i], s.Name)
		}
		check(t, s.Start(bounded(t)))
	}
	check(t, c.Init(bounded(t)))
	check(t, c.WaitAllSettled(bounded(t)))
	return visit(t, c)
}

// fill writes name(0), name(1), ... as fast as db may, until it is told that the cluster is
// full. It returns those that were acknowledged, and fails if that takes more than most.
func (s site) fill(db *client.Client, writers, most int, name func(int) string, value []byte) (written []string) {
	var next atomic.Int64
	var mu sync.Mutex
	var all sync.WaitGroup
	ctx := bounded(s.t)
	if *full {
		ctx = s.t.Context()
	}
	for range writers {
		all.Go(func() {
			for !s.t.Failed() {
				n := name(int(next.Add(1)))
				_, err := db.Put(ctx, n, value)
				mu.Lock()
				if err == nil {
					written = append(written, n)
				}
				count := len(written)
				mu.Unlock()
				switch crash := s.cluster.Crashes(); {
				case errors.Is(err, client.ErrFull):
					return
				case crash != nil || ctx.Err() != nil || count > most:
					s.t.Errorf("no refusal for being full after %d writes: %v; %v", count, err, crash)
				case err != nil:
					time.Sleep(50 * time.Millisecond) // over the token's rate
				}
			}
		})
	}
	if all.Wait(); s.t.Failed() {
		s.t.FailNow()
	}
	return written
}

func (s site) wantFull(what string, err error) {
	s.t.Helper()
	if !errors.Is(err, client.ErrFull) || !strings.Contains(err.Error(), "deletes still work") {
		s.t.Errorf("%s ended with %v, want a refusal for being full", what, err)
	}
}

func (s site) restartAll() {
	for _, server := range s.cluster.Servers() {
		server.Kill()
	}
	for _, server := range s.cluster.Servers() {
		check(s.t, server.Start(bounded(s.t)))
	}
	check(s.t, s.cluster.WaitAllSettled(bounded(s.t)))
}

// rowOf is what the visited server's status says of a server.
func (s site) rowOf(server *cluster.Server) client.ServerStatus {
	return must(client.FindServer(must(s.Status(bounded(s.t)))(s.t), server.ID()))(s.t)
}

func TestAFullDiskRefusesGrowthAndServesTheRest(t *testing.T) {
	// With the third disk alone small, the coordinator and its nearest member both have room.
	for name, small := range map[string][]bool{"every disk": {true, true, true}, "one member's": {false, false, true}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			opts, mb := sized(options(), cluster.Options{Secure: true, Shards: 16, Cores: 2}), sized(192, 800)
			opts.RTT = "a-b=2,b-c=10,a-c=10"
			s := startEach(t, opts, "abc", func(i int, _ *cluster.Spec) string {
				if !small[i] {
					return ""
				}
				return smallDisk(t, mb)
			})
			fullest := s.cluster.Servers()[2]
			headset := s.dial(client.WithToken(s.token(auth.Grant{Read: under(""), Write: under("")})))
			value := bytes.Repeat([]byte("junk"), 256<<10)
			junk := s.fill(headset, 4, mb, func(i int) string { return fmt.Sprint("junk/", i) }, value)
			// The store's logs take room for a while, so the first refusal may not be the last word.
			for more := 1; more > 0; {
				time.Sleep(sized(6*time.Second, 12*time.Second))
				round := len(junk)
				junk = append(junk, s.fill(headset, 1, mb, func(i int) string { return fmt.Sprint("junk/", round, "/", i) }, value)...)
				more = (len(junk) - round) / 4
			}
			t.Logf("%d MiB were written to disks of %d", len(junk), mb)

			_, err := s.admin.Put(bounded(t), "new", value)
			s.wantFull("a put", err)
			if res := s.call("PUT", "/v1/objects/new", s.token(auth.Grant{Admin: true})); res.StatusCode != http.StatusInsufficientStorage {
				t.Errorf("an HTTP put: %s", res.Status)
			}
			r := s.redis()
			r.do("AUTH " + s.token(auth.Grant{Admin: true}))
			if reply := r.do("SET new v"); !strings.HasPrefix(reply, "-UNAVAILABLE full:") {
				t.Errorf("a Redis SET: %s", reply)
			}
			if _, err := s.admin.Get(bounded(t), "new"); !errors.Is(err, client.ErrNotFound) {
				t.Errorf("a refused put was applied: %v", err)
			}
			if row := s.rowOf(fullest); row.Refusing == "" || row.DiskPercent < 90 {
				t.Errorf("status says %+v", row)
			}
			if ratio := must(fullest.Metrics(bounded(t)))(t).Sum("theseus_fullness_ratio", `resource="disk"`); ratio < 0.9 {
				t.Errorf("the metric says %v", ratio)
			}

			s.restartAll()
			s.admin = s.dial()
			for i, name := range junk {
				if o := must(s.admin.Get(bounded(t), name))(t); !bytes.Equal(o.Value, value) {
					t.Fatalf("%s reads back wrong", name)
				}
				if i%4 == 0 { // spread thinly over the store's files
					check(t, s.admin.Delete(bounded(t), name))
				}
			}
			written := 0
			eventually(t, "the deletes have made room for half as many new objects", func() bool {
				if _, err := s.admin.Put(bounded(t), fmt.Sprint("new/", written), value); err == nil {
					written++
				}
				return written >= len(junk)/8
			})
			check(t, s.cluster.Crashes())
		})
	}
}

func TestNamesAreBoundedAndShown(t *testing.T) {
	t.Parallel()
	opts, most := sized(options("--names-mb", "2"), cluster.Options{Secure: true, Shards: 256}), sized(10_000, 250_000)
	s := visit(t, clustertest.Start(t, opts))
	long := func(i int) string { return fmt.Sprintf("%01024d", i) }
	s.put("old", "1")
	names := s.fill(s.admin, sized(4, 128), most, long, []byte("v"))
	t.Logf("%d names of 1 KB were written; the server's memory peaked at %d MB", len(names), s.memory("VmHWM"))

	s.restartAll()
	s.admin = s.dial()
	_, err := s.admin.Put(bounded(t), "new", []byte("v"))
	s.wantFull("a put of a new name", err)
	s.put("old", "a longer value")
	s.operate("revoke", "whoever-filled-it")
	out := string(must(exec.Command(clustertest.Binary(t), "status", "--addr", s.Address, "--ca", s.cluster.Credentials()+"/ca.pem",
		"--token-file", s.cluster.Credentials()+"/admin.token").Output())(t))
	if !strings.Contains(out, "is full: its shards refuse new names") {
		t.Errorf("status printed:\n%s", out)
	}
	if ratio := must(s.Metrics(bounded(t)))(t).Sum("theseus_fullness_ratio", `resource="names"`); ratio < 1 {
		t.Errorf("the metric says %v", ratio)
	}

	var deleting sync.WaitGroup
	for worker := range 32 {
		deleting.Go(func() {
			for i := worker; i < len(names)/2; i += 32 {
				if err := s.admin.Delete(t.Context(), names[i]); err != nil {
					t.Error(err)
					return
				}
			}
		})
	}
	deleting.Wait()
	eventually(t, "the deletes have made room", func() bool { _, err := s.admin.Put(bounded(t), "new", []byte("v")); return err == nil })
}

func TestATokenBoundsValuesAndNewNames(t *testing.T) {
	t.Parallel()
	s := visit(t, clustertest.Start(t, options()))
	const rate = 5
	token := s.token(auth.Grant{Write: under(""), Limits: auth.Limits{ValueBytes: len(written), NewNamesPerSecond: rate}})
	if _, err := s.dial(client.WithToken(token)).Put(bounded(t), "large", []byte(written+"!")); !errors.Is(err, client.ErrDenied) {
		t.Errorf("a value over the token's limit: %v", err)
	}
	created, refused, began := 0, 0, time.Now()
	for i := range 40 {
		way := s.drivers()[i%len(s.drivers())]
		if way.try(token, put, fmt.Sprint("new/", i)) == ok {
			created++
		} else {
			refused++
		}
		s.put(fmt.Sprint("old/", i), "v")
		if code := way.try(token, put, fmt.Sprint("old/", i)); code != ok {
			t.Errorf("%s: a put of a name that exists ended with %v", way.name, code)
		}
	}
	if allowed := rate*(1+time.Since(began).Seconds()) + 1; created < rate || float64(created) > allowed {
		t.Errorf("%d names were created and %d refused, where %.0f were allowed", created, refused, allowed)
	}
}

// One of a region's two servers has a small disk. The other ends up with its shards.
func TestAFullServerHandsShardsToANeighbourWithRoom(t *testing.T) {
	t.Parallel()
	s := startEach(t, options(), "abcc", func(i int, _ *cluster.Spec) string {
		if i < 3 {
			return ""
		}
		return smallDisk(t, 128)
	})
	small := s.cluster.Servers()[3]
	before, value := s.rowOf(small).Shards, bytes.Repeat([]byte("data"), 128<<10)
	for i := range 300 { // its share of these is more than it has room for
		eventually(t, "a put is accepted", func() bool {
			check(t, s.cluster.Crashes())
			_, err := s.admin.Put(bounded(t), fmt.Sprint("k", i), value)
			return err == nil
		})
	}
	check(t, s.cluster.WaitAllSettled(bounded(t)))
	if row := s.rowOf(small); row.Shards >= before {
		t.Errorf("it had %d shards, and is now %+v", before, row)
	}
	for i := range 300 {
		if s.value(fmt.Sprint("k", i)) != string(value) {
			t.Fatalf("k%d reads back wrong", i)
		}
	}
}
