package security

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/lab/cluster"
	"github.com/theseus-mem/theseus/internal/lab/testutil/openbug"
)

// onSmallDisks starts three servers, each on a file system of its own.
func onSmallDisks(t *testing.T) (s site, disks []string) {
	s = startEach(t, cluster.Options{Shards: 4, Secure: true}, "abc", func(i int, _ *cluster.Spec) string {
		disks = append(disks, smallDisk(t, 256))
		return disks[i]
	})
	return s, disks
}

// crowdOut fills a disk into its store's reserve, as another program might.
func crowdOut(t *testing.T, disk string) {
	var fs unix.Statfs_t
	check(t, unix.Statfs(disk, &fs))
	f := must(os.Create(filepath.Join(disk, "other")))(t)
	defer f.Close()
	check(t, unix.Fallocate(int(f.Fd()), 0, 0, int64(fs.Bavail)*fs.Bsize-36<<20))
}

func (s site) awaitExhausted(server *cluster.Server) {
	for ctx := bounded(s.t); s.rowOf(server).Refusing != "puts"; time.Sleep(50 * time.Millisecond) {
		check(s.t, ctx.Err())
	}
}

func TestDisksInTheirReserveTakeConditionalDeletes(t *testing.T) {
	if !*full {
		t.Skip("needs -full")
	}
	s, disks := onSmallDisks(t)
	versions := map[string]client.Version{
		"plain": must(s.admin.Put(bounded(t), "plain", []byte("v")))(t),
		"lock":  must(s.admin.Put(bounded(t), "lock", []byte("v"), client.IfAbsent()))(t),
	}
	stale := must(s.admin.Put(bounded(t), "kept", []byte("old")))(t)
	must(s.admin.Put(bounded(t), "kept", []byte("new")))(t)
	for _, disk := range disks {
		crowdOut(t, disk)
	}
	for _, server := range s.cluster.Servers() {
		s.awaitExhausted(server)
	}

	for range 20 {
		if err := s.admin.Delete(bounded(t), "kept", client.IfVersion(stale)); !errors.Is(err, client.ErrConditionFailed) {
			t.Fatalf("a delete of an old version ended with %v", err)
		}
	}
	for name, version := range versions {
		check(t, s.admin.Delete(bounded(t), name, client.IfVersion(version)))
		if _, err := s.admin.Get(bounded(t), name); !errors.Is(err, client.ErrNotFound) {
			t.Errorf("after its delete, a read of %s ended with %v", name, err)
		}
	}
	_, err := s.admin.Put(bounded(t), "lock", []byte("v"), client.IfAbsent())
	s.wantFull("a conditional put", err)
	check(t, s.cluster.Crashes())
}

// A server misses writes, and comes back to a full disk. Then one of the two that have the values dies.
func TestAFullServerThatIsBehindReadsBesideADeadOne(t *testing.T) {
	bug := openbug.Expect(t, "full-and-behind-beside-dead-member")
	s, disks := onSmallDisks(t)
	servers := s.cluster.Servers()
	servers[2].Kill()
	value := bytes.Repeat([]byte("v"), 1<<20)
	const missed = 16 // more than it can take in before it notices that it is full
	for i := range missed {
		must(s.admin.Put(bounded(t), fmt.Sprint("missed", i), value))(t)
	}
	crowdOut(t, disks[2])
	check(t, servers[2].Start(bounded(t)))
	s.awaitExhausted(servers[2])
	servers[1].Kill()

	ctx, cancel := context.WithTimeout(t.Context(), 8*time.Second)
	defer cancel()
	for i := range missed {
		if o, err := s.admin.Get(ctx, fmt.Sprint("missed", i)); errors.Is(err, client.ErrUnavailable) {
			bug.Errorf("with two servers of three up, a read failed: %v", err)
			return
		} else if err != nil || !bytes.Equal(o.Value, value) {
			t.Errorf("the read returned %d bytes, %v", len(o.Value), err)
		}
	}
}
