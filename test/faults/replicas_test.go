package faults

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/core/reconfig"
	"github.com/theseus-mem/theseus/internal/lab/cluster"
	"github.com/theseus-mem/theseus/internal/lab/history"
)

// awaitCopies waits until every server wants so many copies, and the shards have them.
func (c testCluster) awaitCopies(copies int) {
	c.t.Helper()
	eventually(c.t, fmt.Sprint(copies, " copies of each shard"), func() error {
		for _, s := range c.Running() {
			status, err := s.Status(bounded(c.t))
			held := 0
			for _, row := range status.Servers {
				held += row.Shards
			}
			if err != nil || status.Replicas != copies || !status.Settled || held != copies*status.Shards {
				return fmt.Errorf("%s wants %d, and counts %d in all: %v", s.Name, status.Replicas, held, err)
			}
		}
		return nil
	})
}

func TestTheNumberOfCopiesChangesUnderLoad(t *testing.T) {
	t.Parallel()
	c := start(t, cluster.Options{Servers: 4, Shards: sized(32, 0), RTT: nearRegions})
	l := startLoad(t, c.Target(), everyday())
	first := c.Servers()[0]
	ask := func(at *cluster.Server, copies string) (string, int) {
		return theseus(t, "", "replicas", copies, "--addr", at.Address)
	}
	for copies, says := range map[string]string{"5": "need 5 live servers, and there are 4", "4": "3 or 5", "many": "3 or 5"} {
		if out, code := ask(first, copies); code == 0 || !strings.Contains(out, says) {
			t.Errorf("asking for %s copies: exit %d, %s", copies, code, out)
		}
	}
	c.add("b")
	absent := c.add("c")
	c.settle()

	// The change survives the death of the server that confirmed it, and reaches one that was away.
	absent.Kill()
	if out, code := ask(first, "5"); code != 0 {
		t.Fatalf("exit %d, %s", code, out)
	}
	first.Kill()
	c.boot(first, absent)
	c.awaitCopies(5)

	// Any two servers can now be lost together, and everyone can restart.
	l.flow()
	victims := []*cluster.Server{c.in("a")[0], c.in("b")[0]}
	for _, s := range victims {
		s.Kill()
	}
	l.insist(c.pinned(c.in("c")[0]), history.Put, span(firstOwn, 32)...)
	for _, s := range c.Running() {
		s.Kill()
	}
	c.boot(c.Servers()...)
	c.awaitCopies(5)

	// A server that is cut off can make no change, then or later.
	must(t, cluster.Isolate(t.Context(), first))
	if err := c.pinned(first).SetReplicas(bounded(t), 3); !errors.Is(err, client.ErrInvalid) {
		t.Errorf("a server that is cut off answered %v", err)
	}
	must(t, cluster.Heal(t.Context(), first))
	c.awaitCopies(5)

	// Rivals leave one winner.
	var rivals sync.WaitGroup
	for i, copies := range []int{3, 5} {
		db := c.pinned(c.Servers()[i])
		rivals.Go(func() {
			if err := db.SetReplicas(bounded(t), copies); err != nil && !strings.Contains(err.Error(), "someone else") {
				t.Error(err)
			}
		})
	}
	rivals.Wait()
	status, err := first.Status(bounded(t))
	must(t, err)
	c.awaitCopies(status.Replicas)

	must(t, c.pinned(first).SetReplicas(bounded(t), 3))
	c.awaitCopies(3)
	l.flow()
	l.finish()
}

// A server that is cut off takes 15 s to refuse. Its caller must wait for that, though the server seemed dead for a while.
func TestARefusalOutlastsAStallOfItsServer(t *testing.T) {
	if !*full {
		t.Skip("needs -full")
	}
	c := start(t, cluster.Options{Servers: 5, Shards: 8})
	s := c.Servers()[0]
	db := c.pinned(s)
	must(t, cluster.Isolate(t.Context(), s))
	time.AfterFunc(200*time.Millisecond, s.Pause)
	time.AfterFunc(4*time.Second, s.Resume)
	if err := db.SetReplicas(bounded(t), 5); !errors.Is(err, client.ErrInvalid) {
		t.Errorf("the server answered %v", err)
	}
}

func TestStatusAdvisesFiveCopiesAfterSeveralDeaths(t *testing.T) {
	t.Parallel()
	c := start(t, cluster.Options{Servers: 6, Shards: 16, RTT: nearRegions})
	observer := c.Servers()[0]
	advised := func() bool {
		out, _ := theseus(t, "", "status", "--addr", observer.Address)
		return strings.Contains(out, "theseus replicas 5")
	}
	c.add("a")
	c.retire(c.in("a")[1]) // with notice, which doesn't count
	for _, victim := range []*cluster.Server{c.in("a")[1], c.in("b")[0], c.in("c")[0]} {
		if advised() {
			t.Fatal("five copies are advised before the third death")
		}
		id := victim.ID()
		must(t, victim.Remove())
		c.add(victim.Region)
		eventually(t, "the dead server to be replaced", func() error {
			status, err := observer.Status(bounded(t))
			if _, missing := client.FindServer(status, id); err == nil && missing == nil {
				err = errors.New("it is still listed")
			}
			return err
		})
		c.settle()
	}
	if !advised() {
		t.Error("five copies are not advised")
	}
}

// With five copies, a member's successor may be in another region than its own. So a
// region that is cut off must not start to take over the seats that it sees fall vacant.
func TestACutOffRegionMovesNothingWithFiveCopies(t *testing.T) {
	t.Parallel()
	c := start(t, cluster.Options{Servers: sized(9, 15), Replicas: 5, Shards: 64, RTT: nearRegions})
	l := startLoad(t, c.Target(), everyday())
	dark := c.in("c")
	must(t, cluster.Isolate(t.Context(), dark...))
	for at, dead := range map[*cluster.Server]int{dark[0]: 2 * len(dark), c.in("a")[0]: len(dark)} {
		eventually(t, "each side to give the other up", func() error {
			status, err := at.Status(bounded(t))
			if alive := slices.DeleteFunc(status.Servers, func(s client.ServerStatus) bool { return s.State == api.Dead }); len(alive) > 3*len(dark)-dead {
				return fmt.Errorf("%s still counts on %d servers", at.Name, len(alive))
			}
			return err
		})
	}
	time.Sleep(sized(time.Second, 75*time.Second))
	must(t, cluster.Heal(t.Context(), dark...))
	c.awaitCopies(5)
	for _, s := range c.Servers() {
		for _, step := range []reconfig.Step{reconfig.Warming, reconfig.StandingIn} {
			if n := c.metric(s, "theseus_handover_steps_total", fmt.Sprintf("step=%q", step)); n > 0 {
				t.Errorf("%s reached %q in %v shards", s.Name, step, n)
			}
		}
	}
	l.finish()
}
