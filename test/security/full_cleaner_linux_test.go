package security

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/lab/cluster"
)

// While data is loaded, each server in turn has one slow sync. The disks then fill up gently,
// and the operator does what the runbook says: deletes some objects. That must stop no server.
func TestDeletingFromFullServersStopsNone(t *testing.T) {
	if !*full {
		t.Skip("needs -full")
	}
	const diskMB = 512
	opts := cluster.Options{Shards: 16, Cores: 2, Secure: true, Env: []string{"THESEUS_EAGER_TOMBSTONE_GC=false"}}
	s := startEach(t, opts, "abc", func(int, *cluster.Spec) string {
		return smallDisk(t, diskMB)
	})
	servers := s.cluster.Servers()
	disks := func() (text string) {
		for _, server := range servers {
			var fs unix.Statfs_t
			check(t, unix.Statfs(filepath.Dir(server.DataDir), &fs))
			var largest int64
			files, _ := filepath.Glob(filepath.Join(server.DataDir, "theseus.db", "*.log"))
			for _, file := range files {
				if info, err := os.Stat(file); err == nil {
					largest = max(largest, info.Size())
				}
			}
			text += fmt.Sprintf("\n%s: running=%v, %d MiB free, largest segment %d MiB", server.Name, server.Running(), int64(fs.Bavail)*fs.Bsize>>20, largest>>20)
		}
		return text
	}
	value, name := bytes.Repeat([]byte("data"), 256<<10), func(i int) string { return fmt.Sprint("k", i) }

	count := 0
	for i, slow := range servers {
		db := must(client.Dial(bounded(t), servers[(i+1)%3].Address, s.cluster.Login(client.Pinned())...))(t)
		defer db.Close()
		check(t, slow.SlowDisk(bounded(t), 3*time.Second))
		must(db.Put(bounded(t), "first", []byte{1}))(t) // its commit is the slow one
		time.Sleep(100 * time.Millisecond)
		check(t, slow.SlowDisk(bounded(t), 0))
		var puts errgroup.Group
		puts.SetLimit(8)
		for range 105 {
			n := name(count)
			count++
			puts.Go(func() error {
				if _, err := db.Put(bounded(t), n, value); !errors.Is(err, client.ErrFull) {
					return err
				}
				return nil
			})
		}
		check(t, puts.Wait())
		time.Sleep(3500 * time.Millisecond)
	}
	for ; ; count++ {
		_, err := s.admin.Put(bounded(t), name(count), value)
		if errors.Is(err, client.ErrFull) {
			break
		}
		check(t, err)
		time.Sleep(20 * time.Millisecond)
	}
	time.Sleep(2 * time.Second)
	check(t, s.cluster.Crashes())
	t.Logf("%d objects; status says refusing=%q:%s", count, s.rowOf(s.Server).Refusing, disks())

	for _, server := range servers {
		server.ExpectExit() // judged below
	}
	for i := 0; i < count; i += 16 {
		ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
		_ = s.admin.Delete(ctx, name(i))
		cancel()
	}
	time.Sleep(6 * time.Second)
	t.Log("after one object in 16 was deleted:" + disks())

	lastLine := func(server *cluster.Server) string {
		log, _ := os.ReadFile(server.Log)
		text := strings.TrimSpace(string(log))
		return text[max(0, strings.LastIndex(text, "the disk is full")):]
	}
	for _, server := range servers {
		if server.Running() {
			continue
		}
		t.Errorf("%s stopped: %s", server.Name, lastLine(server))
		if server.Start(bounded(t)) != nil {
			t.Errorf("%s can't be started again: %s", server.Name, lastLine(server))
		}
	}
}
