package faults

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/lab/cluster"
)

// hoard is a set of objects that nobody overwrites, so that damage to them stays.
type hoard struct{ count, size int }

func (h hoard) value(i int) []byte { return bytes.Repeat(fmt.Appendf(nil, "%07d,", i), h.size/8) }

func (h hoard) each(t *testing.T, f func(name string, value []byte) error) {
	t.Helper()
	var g errgroup.Group
	g.SetLimit(16)
	for i := range h.count {
		g.Go(func() error { return f(fmt.Sprint("hoard/", i), h.value(i)) })
	}
	must(t, g.Wait())
}

func (h hoard) write(t *testing.T, db *client.Client) {
	t.Helper()
	ctx := bounded(t)
	h.each(t, func(name string, value []byte) error { _, err := db.Put(ctx, name, value); return err })
}

func (h hoard) check(t *testing.T, db *client.Client) {
	t.Helper()
	ctx := bounded(t)
	h.each(t, func(name string, value []byte) error {
		o, err := db.Get(ctx, name)
		if err == nil && !bytes.Equal(o.Value, value) {
			err = fmt.Errorf("%s has a wrong value", name)
		}
		return err
	})
}

// stock starts three servers that all have the hoard. The first has it in segments
// before its checkpoint, and none of it in memory. It is spoilt while it is stopped.
func stock(t *testing.T, h hoard, spoil func(*cluster.Server)) (testCluster, *cluster.Server) {
	c := start(t, cluster.Options{Shards: 32, RTT: nearRegions})
	s := c.Servers()[0]
	id := s.ID()
	h.write(t, c.pinned(s))
	for _, each := range c.Servers() {
		eventually(t, "every copy", func() error {
			if have := c.metric(each, "theseus_live_bytes"); int(have) < h.count*h.size {
				return fmt.Errorf("%s has %v bytes", each.Name, have)
			}
			return nil
		})
	}
	s.Kill()
	c.boot(s) // a start makes a checkpoint
	s.Kill()
	spoil(s)
	c.boot(s)
	if c.settle(); s.ID() != id {
		t.Fatalf("the disk was set aside\n%s", s.LogTail())
	}
	return c, s
}

// flipValues damages one of the hoard's values near the end of each large segment, which the scrub takes seconds to reach.
func flipValues(t *testing.T) func(*cluster.Server) {
	return func(s *cluster.Server) {
		flipped := 0
		must(t, damage(func(b []byte) []byte {
			if end := b[len(b)*9/10:]; len(b) >= 256<<10 {
				if found := regexp.MustCompile(`(\d{7},){4}`).FindIndex(end); found != nil {
					end[found[0]] ^= 1
					flipped++
				}
			}
			return b
		}, segments)(s))
		if flipped == 0 {
			t.Fatal("no value was damaged")
		}
	}
}

// requireNothingNames fails unless every shard has a majority, and none names the server.
func requireNothingNames(t *testing.T, asked *cluster.Server, id string) {
	t.Helper()
	st, err := asked.Status(bounded(t))
	must(t, err)
	if row, _ := client.FindServer(st, id); row.Shards > 0 || len(st.Lost) > 0 {
		t.Fatalf("%d shards still name server %s, and %d have no majority", row.Shards, id, len(st.Lost))
	}
}

// One server dies while another has a flipped bit that nobody has read yet.
// Re-replication reads it, and must not turn the one loss into two.
func TestADeathAndAFlippedBitLoseNothing(t *testing.T) {
	t.Parallel()
	for _, tc := range []struct {
		name string
		hoard
	}{
		{"usual values", hoard{1600, 8 << 10}},
		{"large values", hoard{64, 256 << 10}},
		{"small values", hoard{6000, 512}},
	} {
		t.Run(tc.name, func(t *testing.T) {
			t.Parallel()
			c, damaged := stock(t, tc.hoard, flipValues(t))
			id, sound := damaged.ID(), c.in("b")[0]
			must(t, c.in("c")[0].Remove())
			newcomer := c.add("c")
			c.settle()
			tc.check(t, c.pinned(damaged))
			if log, _ := os.ReadFile(damaged.Log); damaged.ID() != id || !bytes.Contains(log, []byte("damaged")) {
				t.Fatalf("the disk was set aside, or the damage was never met\n%s", damaged.LogTail())
			}

			// The repair is on the disk, and the newcomer has every value too.
			_, err := c.pinned(damaged).Put(bounded(t), "after the repair", []byte{1})
			must(t, err)
			damaged.Kill()
			c.boot(damaged)
			c.settle()
			must(t, sound.Remove())
			tc.check(t, c.pinned(damaged))
			tc.check(t, c.pinned(newcomer))
			if met := c.metric(damaged, "theseus_damaged_reads_total"); met > 0 {
				t.Errorf("after the repair, %v reads met a damaged value", met)
			}
		})
	}
}

// With the third server dead, the leaver is half of every majority that is left.
func TestADrainHandsOverDespiteAFlippedBit(t *testing.T) {
	t.Parallel()
	h := hoard{1600, 8 << 10}
	c, leaver := stock(t, h, flipValues(t))
	id, stayer := leaver.ID(), c.in("b")[0]
	c.in("c")[0].Kill()
	leaver.Signal(syscall.SIGTERM)
	successor := c.add("a")
	if c.awaitExit(leaver); leaver.Process().ExitCode() != 0 {
		t.Fatalf("the drain failed\n%s", leaver.LogTail())
	}
	must(t, leaver.Remove())
	requireNothingNames(t, stayer, id)
	h.check(t, c.pinned(successor))
}

// The leaver's disk is destroyed under it, so it carries on as a new server that holds
// nothing. It must go on draining, and wait until its former shards are on other servers.
func TestADrainOutlivesTheDiskThatItSetsAside(t *testing.T) {
	t.Parallel()
	for _, how := range []string{"signal", "command"} {
		t.Run(how, func(t *testing.T) {
			t.Parallel()
			h := hoard{1600, 8 << 10}
			c, leaver := stock(t, h, func(*cluster.Server) {})
			id, stayer := leaver.ID(), c.in("b")[0]
			if leaver.ExpectExit(); how == "signal" {
				leaver.Signal(syscall.SIGTERM)
			} else {
				must(t, c.pinned(stayer).Drain(bounded(t), id))
			}
			freeze(leaver) // or it may move the files away before all are destroyed
			must(t, damage(func([]byte) []byte { return nil }, checkpoints, segments)(leaver))
			leaver.Resume()
			eventually(t, "the disk to be set aside", func() error {
				_, err := os.Stat(filepath.Join(leaver.DataDir, "set-aside"))
				return err
			})
			if time.Sleep(2 * time.Second); !leaver.Running() {
				t.Fatalf("it exited with %d, and there is no server to take its shards\n%s", leaver.Process().ExitCode(), leaver.LogTail())
			}
			successor := c.add("a")
			if c.awaitExit(leaver); leaver.Process().ExitCode() != 0 {
				t.Fatalf("the drain failed\n%s", leaver.LogTail())
			}
			must(t, leaver.Remove())
			requireNothingNames(t, stayer, id)
			h.check(t, c.pinned(successor))
		})
	}
}
