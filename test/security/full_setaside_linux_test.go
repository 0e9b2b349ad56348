package security

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/lab/cluster"
	"github.com/theseus-mem/theseus/internal/lab/testutil/openbug"
)

// Three servers' disks are half full. One bit flips in the tail of one server's log, so it sets its
// disk aside. The other two are sound and have every object, so the cluster must go on taking writes.
func TestASetAsideDiskStopsNoWrites(t *testing.T) {
	if !*full {
		t.Skip("needs -full")
	}
	s, damaged, former := setAsideAHalfFullDisk(t, 32)
	least := watchStoredBytes(t, damaged.DataDir)
	requireRefill(t, s, damaged, former, 75*time.Second)
	if got, want := least.Load(), int64(halfDiskObjects*len(halfDiskValue)); got < want {
		t.Errorf("at one time its folder had only %d MiB of the %d", got>>20, want>>20)
	}
}

// The disk has no room for its large shard twice, until an operator enlarges it. Another space's small ones would fit.
func TestASetAsideDiskWaitsForRoomForAShardThatDoesNotFit(t *testing.T) {
	if !*full {
		t.Skip("needs -full")
	}
	s := fillHalfOfEachDisk(t, 1)
	must(s.admin.CreateSpace(bounded(t), client.SpaceInfo{Name: "small", Shards: 2}))(t)
	small := s.admin.Space("small")
	for i := range 20 {
		must(small.Put(bounded(t), fmt.Sprint("old", i), []byte("x")))(t)
	}
	damaged, former := damageTheLastDisk(t, s)
	check(t, damaged.Start(bounded(t)))
	least := watchStoredBytes(t, damaged.DataDir)
	awaitTheWaitForRoom(t, s)
	for i := range 40 { // for longer than it takes to fill the disk with a part of the shard
		must(s.admin.Put(bounded(t), fmt.Sprint("new", i), []byte("x")))(t)
		must(small.Put(bounded(t), fmt.Sprint("new", i), []byte("x")))(t)
		if time.Sleep(time.Second); !slices.ContainsFunc(must(s.Status(bounded(t)))(t).Servers, awaitsRoom) {
			t.Fatal("the status has ceased to say that the server waits")
		}
	}
	check(t, unix.Mount("", filepath.Dir(damaged.DataDir), "", unix.MS_REMOUNT, "size=800m"))
	requireRefill(t, s, damaged, former, 5*time.Minute)
	if got, want := least.Load(), int64(halfDiskObjects*len(halfDiskValue)); got < want {
		t.Errorf("at one time its folder had only %d MiB of the %d", got>>20, want>>20)
	}
	if slices.ContainsFunc(must(s.Status(bounded(t)))(t).Servers, awaitsRoom) {
		t.Error("the status still says that it waits")
	}
}

func awaitsRoom(row api.ServerStatus) bool { return row.State == api.Live && row.AwaitsRoom }

// awaitTheWaitForRoom returns once another server's status shows that.
func awaitTheWaitForRoom(t *testing.T, s site) {
	for end := time.Now().Add(5 * time.Minute); !slices.ContainsFunc(must(s.Status(bounded(t)))(t).Servers, awaitsRoom); time.Sleep(100 * time.Millisecond) {
		if time.Now().After(end) {
			t.Fatal("the status doesn't say that the server waits for room")
		}
	}
}

// The other two servers are lost as soon as a part of the set-aside disk has gone.
func TestASetAsideDiskOutlastsItsBackfill(t *testing.T) {
	if !*full {
		t.Skip("needs -full")
	}
	for range 3 { // a test that is starved may strike after the backfill, and would then show nothing
		inTime := false
		if !t.Run("scene", func(t *testing.T) { inTime = loseTheOthersInMidBackfill(t) }) || inTime {
			return
		}
	}
	t.Error("each backfill had ended before the other servers were lost")
}

// loseTheOthersInMidBackfill reports whether the recovery needed the set-aside disk. It checks that recovery in any case.
func loseTheOthersInMidBackfill(t *testing.T) (inTime bool) {
	s, damaged, former := setAsideAHalfFullDisk(t, 32)
	all := int64(halfDiskObjects * len(halfDiskValue))
	for _, shrunk := range []bool{false, true} {
		for began := time.Now(); (storedBytes(filepath.Join(damaged.DataDir, "set-aside")) < all*3/4) != shrunk; time.Sleep(20 * time.Millisecond) {
			if time.Since(began) > 5*time.Minute {
				t.Fatal("the set-aside disk has not shrunk")
			}
		}
	}
	lost := append([]string{former}, killTheOthers(s)...)
	copied := storedBytes(damaged.DataDir)
	t.Logf("the new disk has at most %d MiB of the %d", copied>>20, all>>20)
	if missing := missingAfterRecovery(t, s, lost); missing > 0 {
		t.Errorf("the recovery lacks %d of %d objects", missing, halfDiskObjects)
	}
	return copied < all*9/10 // the rest allows for values that were on their way
}

// The disk has no room for its only shard twice. The other two servers are lost if it gives that up, or after two minutes of its wait.
func TestASetAsideShardThatDoesNotFitOutlastsItsBackfill(t *testing.T) {
	if !*full {
		t.Skip("needs -full")
	}
	s, damaged, former := setAsideAHalfFullDisk(t, 1)
	least, all := watchStoredBytes(t, damaged.DataDir), int64(halfDiskObjects*len(halfDiskValue))
	for end := time.Now().Add(2 * time.Minute); least.Load() > all/2 && time.Now().Before(end); {
		time.Sleep(20 * time.Millisecond)
	}
	if missing := missingAfterRecovery(t, s, append([]string{former}, killTheOthers(s)...)); missing > lastCommits {
		t.Errorf("the recovery lacks %d of %d objects", missing, halfDiskObjects)
	}
}

// missingAfterRecovery recovers on a new server, and counts the objects that don't have their values.
func missingAfterRecovery(t *testing.T, s site, lost []string) int64 {
	heir := must(s.cluster.Add(bounded(t), "a"))(t)
	recoverOn(t, s, heir, lost)
	db := must(heir.Dial(bounded(t)))(t)
	defer db.Close()
	var missing atomic.Int64
	var gets errgroup.Group
	gets.SetLimit(16)
	for i := range halfDiskObjects {
		gets.Go(func() error {
			o, err := db.Get(bounded(t), halfDiskName(i))
			if errors.Is(err, client.ErrNotFound) || err == nil && !bytes.Equal(o.Value, halfDiskValue) {
				missing.Add(1)
				return nil
			}
			return err
		})
	}
	check(t, gets.Wait())
	return missing.Load()
}

// A recovery leaves a half-full server out. That comes back, and must save its values from a set-aside disk.
func TestAHalfFullSetAsideDiskThatWasLeftOutIsSaved(t *testing.T) {
	bug := openbug.Expect(t, "overruled-set-aside-fills-disk")
	s, damaged, former := damageAHalfFullDisk(t, 32)
	heir := must(s.cluster.Add(bounded(t), "a"))(t)
	for _, newcomer := range []*cluster.Server{heir, must(s.cluster.Add(bounded(t), "b"))(t)} {
		for ctx := bounded(t); ; time.Sleep(50 * time.Millisecond) {
			if status, err := newcomer.Status(ctx); err == nil && status.Cluster != "" {
				break
			}
			check(t, ctx.Err())
		}
	}
	recoverOn(t, s, heir, append([]string{former}, killTheOthers(s)...))
	check(t, damaged.Start(bounded(t)))
	db := must(heir.Dial(bounded(t)))(t)
	defer db.Close()
	saved := 0
	for end := time.Now().Add(45 * time.Second); saved < halfDiskObjects-lastCommits && time.Now().Before(end); time.Sleep(time.Second) {
		listed := 0
		for _, err := range db.List(bounded(t), "") { // a newcomer may have had a few under their own names
			if err == nil {
				listed++
			}
		}
		saved = max(saved, listed)
	}
	if saved < halfDiskObjects-lastCommits {
		bug.Errorf("only %d of %d values have been saved", saved, halfDiskObjects)
	}
}

// lastCommits is more objects than the flipped bit can cost.
const lastCommits = 100

func killTheOthers(s site) (ids []string) {
	for _, other := range s.cluster.Servers()[:2] {
		ids = append(ids, other.ID())
		other.Kill()
	}
	return ids
}

// recoverOn names the lost servers, of which the first is the one whose disk is damaged.
func recoverOn(t *testing.T, s site, heir *cluster.Server, lost []string) {
	former := lost[0]
	for began := time.Now(); ; time.Sleep(time.Second) { // until the others are known to be dead
		err := s.cluster.Operate(t.Context(), heir.Address, "recover", "--accept-data-loss", strings.Join(lost, ","))
		if err == nil {
			return
		} else if t.Log(err); time.Since(began) > 5*time.Minute {
			t.FailNow()
		} else if strings.Contains(err.Error(), former+" holds no shard") { // the new server has taken all its seats
			lost = lost[1:]
		}
	}
}

const halfDiskObjects = 3400

var halfDiskValue = bytes.Repeat([]byte("data"), 16<<10)

func halfDiskName(i int) string { return fmt.Sprint("k", i) }

// setAsideAHalfFullDisk returns the server that does so, and the id that it had.
func setAsideAHalfFullDisk(t *testing.T, shards int) (s site, damaged *cluster.Server, former string) {
	s, damaged, former = damageAHalfFullDisk(t, shards)
	check(t, damaged.Start(bounded(t)))
	return s, damaged, former
}

// damageAHalfFullDisk leaves that server stopped.
func damageAHalfFullDisk(t *testing.T, shards int) (s site, damaged *cluster.Server, former string) {
	s = fillHalfOfEachDisk(t, shards)
	damaged, former = damageTheLastDisk(t, s)
	return s, damaged, former
}

func fillHalfOfEachDisk(t *testing.T, shards int) (s site) {
	const diskMB = 400
	opts := cluster.Options{Shards: shards, Cores: 2, Secure: true, RTT: "a-b=4,b-c=4,a-c=8", Env: []string{"THESEUS_EAGER_TOMBSTONE_GC=false"}}
	s = startEach(t, opts, "abc", func(int, *cluster.Spec) string {
		return smallDisk(t, diskMB)
	})
	var puts errgroup.Group
	puts.SetLimit(16)
	for i := range halfDiskObjects {
		puts.Go(func() error { _, err := s.admin.Put(bounded(t), halfDiskName(i), halfDiskValue); return err })
	}
	check(t, puts.Wait())
	return s
}

func damageTheLastDisk(t *testing.T, s site) (damaged *cluster.Server, former string) {
	time.Sleep(3 * time.Second)
	damaged = s.cluster.Servers()[2]
	former = damaged.ID()
	damaged.Kill()
	// The newest segment with several commits. Each commit begins as the file does.
	files := must(filepath.Glob(filepath.Join(damaged.DataDir, "theseus.db", "*.log")))(t)
	for i := len(files) - 1; ; i-- {
		b := must(os.ReadFile(files[i]))(t)
		if len(b) > 0 && bytes.Count(b, b[:8]) > 1 {
			b[bytes.LastIndex(b[:bytes.LastIndex(b, b[:8])], b[:8])+12] ^= 1 // in the header of the last commit but one
			check(t, os.WriteFile(files[i], b, 0o600))
			break
		}
	}
	return damaged, former
}

func requireRefill(t *testing.T, s site, damaged *cluster.Server, former string, within time.Duration) {
	for end := time.Now().Add(within); time.Now().Before(end); time.Sleep(time.Second) {
		st := must(s.Status(bounded(t)))(t)
		refilled := func(row api.ServerStatus) bool {
			return row.Region == "c" && row.ID != former && row.Shards == st.Shards
		}
		if st.Settled && slices.ContainsFunc(st.Servers, refilled) {
			break // the new server has a whole copy, and will take no more room
		}
	}
	refused, last := 0, error(nil)
	for i := range 100 {
		if _, err := s.admin.Put(bounded(t), halfDiskName(i), []byte("x")); err != nil {
			refused, last = refused+1, err
		}
	}
	status := must(s.Status(bounded(t)))(t)
	_, err := os.Stat(filepath.Join(damaged.DataDir, "set-aside"))
	t.Logf("settled=%v, %d of %d shards are short of a copy, set-aside is still there: %v", status.Settled, len(status.Degraded), status.Shards, err == nil)
	for _, row := range status.Servers {
		if row.State == api.Live {
			t.Logf("region %s: %d MiB of objects, disk %d%%, refusing=%q", row.Region, row.Bytes>>20, row.DiskPercent, row.Refusing)
		}
	}
	if !status.Settled {
		t.Error("the new server has not made its copies")
	}
	if refused > 0 {
		t.Errorf("%d of 100 overwrites with one byte were refused: %.60v", refused, last)
	}
}

// storedBytes measures a server's log, and then the files into which that is split.
func storedBytes(dir string) (sum int64) {
	for _, pattern := range []string{"*.log", "shards/*.shard"} {
		files, _ := filepath.Glob(filepath.Join(dir, "theseus.db", pattern))
		for _, file := range files {
			if info, err := os.Stat(file); err == nil {
				sum += info.Size()
			}
		}
	}
	return sum
}

// watchStoredBytes keeps the least size that the two disks of a data folder have had together. Values move from
// the set-aside disk to the new one, so it measures the new one last.
func watchStoredBytes(t *testing.T, dir string) *atomic.Int64 {
	least := new(atomic.Int64)
	least.Store(math.MaxInt64)
	go func() {
		for setAside := false; t.Context().Err() == nil; time.Sleep(20 * time.Millisecond) {
			if _, err := os.Stat(filepath.Join(dir, "set-aside")); err != nil && !setAside {
				continue
			}
			setAside = true
			least.Store(min(least.Load(), storedBytes(filepath.Join(dir, "set-aside"))+storedBytes(dir)))
		}
	}()
	return least
}
