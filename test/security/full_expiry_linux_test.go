package security

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/auth"
	"github.com/theseus-mem/theseus/internal/lab/cluster"
)

// A client with an ordinary token gives its objects a time to live, all at once, as a pipeline
// of EXPIREs would. The disks are 60% full and refuse nothing. The calls may be refused,
// but no server may stop, and a server that is full must be able to start.
func TestChangesOfExpiryFillNoDisk(t *testing.T) {
	if !*full {
		t.Skip("needs -full")
	}
	const diskMB, objects = 768, 460
	opts := cluster.Options{Secure: true, Shards: 16, Cores: 2, RTT: cluster.ThreeRegions, Env: []string{"THESEUS_EAGER_TOMBSTONE_GC=false"}}
	s := startEach(t, opts, "abc", func(int, *cluster.Spec) string {
		return smallDisk(t, diskMB)
	})
	free := func() (text string) {
		for _, server := range s.cluster.Servers() {
			var fs unix.Statfs_t
			check(t, unix.Statfs(filepath.Dir(server.DataDir), &fs))
			text += fmt.Sprintf(" %s: %d MiB free, running=%v;", server.Name, int64(fs.Bavail)*fs.Bsize>>20, server.Running())
		}
		return text
	}
	token := s.token(auth.Grant{Read: under("mine/"), Write: under("mine/")})
	db := must(client.Dial(bounded(t), s.cluster.Target(), s.cluster.Login(client.WithToken(token), client.WithRegion("a"))...))(t)
	defer db.Close()

	value, name := bytes.Repeat([]byte("data"), 256<<10), func(i int) string { return fmt.Sprint("mine/", i) }
	var puts errgroup.Group
	puts.SetLimit(8)
	for i := range objects {
		puts.Go(func() error {
			for ctx := bounded(t); ; time.Sleep(100 * time.Millisecond) { // within the token's rate
				if _, err := db.Put(ctx, name(i), value); err == nil || ctx.Err() != nil {
					return err
				}
			}
		})
	}
	check(t, puts.Wait())
	time.Sleep(2 * time.Second)
	before := fmt.Sprintf("%s refusing=%q", free(), s.rowOf(s.Server).Refusing)

	for _, server := range s.cluster.Servers() {
		server.ExpectExit() // judged below
	}
	var expires sync.WaitGroup
	for i := range objects {
		expires.Go(func() {
			ctx, cancel := context.WithTimeout(t.Context(), 15*time.Second)
			defer cancel()
			_, _ = db.Expire(ctx, name(i), time.Hour) // a refusal would be right
		})
	}
	expires.Wait()
	time.Sleep(3 * time.Second)

	t.Log("before the calls:" + before)
	t.Log("after the calls: " + free())
	lastLine := func(server *cluster.Server) string {
		log, _ := os.ReadFile(server.Log)
		text := strings.TrimSpace(string(log))
		return text[max(0, strings.LastIndex(text, "the disk is full")):]
	}
	for _, server := range s.cluster.Servers() {
		if server.Running() {
			continue
		}
		t.Errorf("%s stopped: %s", server.Name, lastLine(server))
		if server.Start(bounded(t)) != nil {
			t.Errorf("%s can't be started again: %s", server.Name, lastLine(server))
		}
	}
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	if _, err := db.Get(ctx, name(0)); err != nil {
		t.Errorf("a read afterwards: %.120v", err)
	}
}
