package security

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/lab/cluster"
)

// forEach makes the calls side by side, and repeats each that is put off or whose outcome is unknown.
func (s site) forEach(count, callers int, call func(i int) error) {
	s.t.Helper()
	all, failed := errgroup.WithContext(s.t.Context())
	all.SetLimit(callers)
	end := time.Now().Add(5 * time.Minute)
	for i := 0; i < count && failed.Err() == nil; i++ {
		all.Go(func() error {
			for {
				err := call(i)
				if !errors.Is(err, client.ErrUnavailable) && !errors.Is(err, client.ErrUnknown) || time.Now().After(end) {
					return err
				}
				if err := s.cluster.Crashes(); err != nil {
					return err
				}
			}
		})
	}
	check(s.t, all.Wait())
}

// crowdOutBesideJunk leaves the disks in their reserves. It returns a check that deletes then make room for puts.
func (s site) crowdOutBesideJunk(disks []string) (requireRoomAfterDeletes func()) {
	const junk = 80 // MiB
	t, value := s.t, bytes.Repeat([]byte("junk"), 256<<10)
	for i := range junk {
		must(s.admin.Put(bounded(t), fmt.Sprint("junk", i), value))(t)
	}
	for i, server := range s.cluster.Servers() {
		eventually(t, "every copy", func() bool { return s.rowOf(server).Bytes >= junk<<20 })
		crowdOut(t, disks[i])
		s.awaitExhausted(server)
	}
	return func() {
		s.forEach(junk, 1, func(i int) error {
			if i%8 == 0 { // so that the cleaner must move some values
				return nil
			}
			return s.admin.Delete(bounded(t), fmt.Sprint("junk", i))
		})
		eventually(t, "room for a put", func() bool { _, err := s.admin.Put(bounded(t), "new", []byte("v")); return err == nil })
		check(t, s.cluster.Crashes())
	}
}

// Together their commits take more than the whole reserve has to spare.
func TestFailedConditionsGiveTheReserveBack(t *testing.T) {
	if !*full {
		t.Skip("needs -full")
	}
	s, disks := onSmallDisks(t)
	stale := must(s.admin.Put(bounded(t), "lock", []byte("old")))(t)
	held := must(s.admin.Put(bounded(t), "lock", []byte("new")))(t)
	requireRoomAfterDeletes := s.crowdOutBesideJunk(disks)
	s.forEach(4000, 1, func(int) error {
		if err := s.admin.Delete(bounded(t), "lock", client.IfVersion(stale)); !errors.Is(err, client.ErrConditionFailed) {
			return fmt.Errorf("a delete of an old version ended with %w", err)
		}
		return nil
	})
	check(t, s.admin.Delete(bounded(t), "lock", client.IfVersion(held)))
	requireRoomAfterDeletes()
}

// The names of all their records would leave no room for a checkpoint.
func TestABurstOfConditionalDeletesStopsNoFullServer(t *testing.T) {
	if !*full {
		t.Skip("needs -full")
	}
	const objects = 1500
	s, disks := onSmallDisks(t)
	name := func(i int) string { return fmt.Sprintf("%01000d", i) }
	s.forEach(objects, 50, func(i int) error { _, err := s.admin.Put(bounded(t), name(i), []byte("v")); return err })
	requireRoomAfterDeletes := s.crowdOutBesideJunk(disks)
	s.forEach(objects, 100, func(i int) error {
		if err := s.admin.Delete(bounded(t), name(i), client.IfPresent()); !errors.Is(err, client.ErrConditionFailed) { // as a repeat may
			return err
		}
		return nil
	})
	requireRoomAfterDeletes()
}

// One server lacks a write that the others have, when all three reboot on disks that are in their reserves.
func TestDisksInTheirReserveCatchUpAfterAPowerCut(t *testing.T) {
	if !*full {
		t.Skip("needs -full")
	}
	var disks []string
	witnesses := t.TempDir()
	s := startEach(t, cluster.Options{Shards: 1, Secure: true, Env: []string{"RUNTIME_DIRECTORY=" + witnesses}}, "abc", func(i int, _ *cluster.Spec) string {
		disks = append(disks, smallDisk(t, 256))
		return disks[i]
	})
	servers := s.cluster.Servers()
	servers[2].Kill()
	must(s.admin.Put(bounded(t), "missed", []byte("v")))(t)
	for i, server := range servers {
		server.Kill()
		crowdOut(t, disks[i])
	}
	for _, file := range must(filepath.Glob(filepath.Join(witnesses, "*")))(t) {
		check(t, os.RemoveAll(file))
	}
	s.restartAll()
	servers[1].Kill()
	must(s.admin.Get(bounded(t), "missed"))(t)
	check(t, s.admin.Delete(bounded(t), "missed"))
}
