package faults

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/timing"
	"github.com/theseus-mem/theseus/internal/lab/cluster"
	"github.com/theseus-mem/theseus/internal/lab/history"
	"github.com/theseus-mem/theseus/internal/lab/testutil/speed"
)

var fleetFor = flag.Duration("fleet", 0, "how long TestTheDeadLoseTheirSeatsInALargeFleet runs, on sixty servers")

// A fleet is a cluster whose servers come and go. Of sixty, most have no link to each other.
type fleet struct {
	testCluster
	notice time.Duration
}

// An ending is one way for a server to go, beside a fellow with which it shares a shard. It returns once the server is dead.
type ending struct {
	name string
	play func(f fleet, victim, fellow *cluster.Server, aside *sync.WaitGroup)
}

var singleEndings = []ending{
	{"a death", func(f fleet, victim, _ *cluster.Server, _ *sync.WaitGroup) {
		f.add(victim.Region)
		must(f.t, victim.Unplug())
	}},
	{"a drain that is cut short", func(f fleet, victim, _ *cluster.Server, _ *sync.WaitGroup) {
		f.add(victim.Region)
		victim.Terminate(rand.N(f.notice / 2))
	}},
	{"a starved drain to a starved successor", func(f fleet, victim, _ *cluster.Server, aside *sync.WaitGroup) {
		successor := f.add(victim.Region)
		aside.Go(func() { stutter(successor, 4*f.notice) })
		aside.Go(func() { stutter(victim, f.notice) })
		victim.Terminate(f.notice)
	}},
}

var doubleEndings = []ending{
	{"a short drain beside another", func(f fleet, victim, fellow *cluster.Server, aside *sync.WaitGroup) {
		f.add(victim.Region)
		f.add(fellow.Region)
		aside.Go(func() {
			if exit := fellow.Terminate(waitLimit); exit.Code != 0 {
				f.t.Errorf("%s did not drain: %+v\n%s", fellow.Name, exit, fellow.LogTail())
			}
		})
		victim.Terminate(rand.N(f.notice / 2))
	}},
	{"a short drain whose successor dies too", func(f fleet, victim, _ *cluster.Server, _ *sync.WaitGroup) {
		successor := f.add(victim.Region)
		victim.Terminate(rand.N(f.notice / 2))
		must(f.t, successor.Unplug())
		f.add(victim.Region)
	}},
}

// stutter lets a server run for a fifth of the time.
func stutter(s *cluster.Server, d time.Duration) {
	for end := time.Now().Add(d); time.Now().Before(end) && s.Running(); time.Sleep(80 * time.Millisecond) {
		s.Pause()
		time.Sleep(rand.N(640 * time.Millisecond))
		s.Resume()
	}
}

// fellows picks two members of one shard.
func (f fleet) fellows() (one, other *cluster.Server) {
	eventually(f.t, "two running members of a shard", func() error {
		members := f.inspect(f.Running()[0], fmt.Sprint(rand.Int())).Current
		rand.Shuffle(len(members), func(i, j int) { members[i], members[j] = members[j], members[i] })
		if one, other = f.ByID(members[0]), f.ByID(members[1]); one == nil || other == nil {
			return fmt.Errorf("they are %v", members)
		}
		return nil
	})
	return one, other
}

// awaitNoDeadSeats returns how long it took until some server knew of no seat with one that isn't running.
func (f fleet) awaitNoDeadSeats() time.Duration {
	return eventually(f.t, "the dead to lose their seats", func() error {
		running := f.Running()
		status, err := running[rand.N(len(running)/2)].Status(bounded(f.t))
		for _, row := range status.Servers {
			if row.Shards > 0 && !slices.ContainsFunc(running, func(s *cluster.Server) bool { return s.Address == row.Address }) {
				return fmt.Errorf("%d shards name %s, and %d have no majority", row.Shards, row.ID, len(status.Lost))
			}
		}
		return err
	})
}

// Servers go one after another, in every way, under load. In the long form their cores are short too.
func TestTheDeadLoseTheirSeatsInALargeFleet(t *testing.T) {
	if !*full && *fleetFor == 0 {
		t.Skip("needs -full or -fleet")
	}
	const notice = 3 * time.Second
	opts := cluster.Options{Servers: 9, Shards: 64, RTT: nearRegions, Flags: []string{"--notice", notice.String()}}
	endings := singleEndings
	if *fleetFor > 0 {
		opts.Servers, opts.Shards, opts.RTT = 60, 0, cluster.ThreeRegions
		endings = slices.Concat(singleEndings, doubleEndings)
	}
	f := fleet{start(t, opts), notice}
	l := startLoad(t, f.Target(), traffic{clients: 9, size: 2048, hotWrites: 60, mixed: 100, fresh: 10})
	l.insist(l.clients[0], history.Put, span(firstOwn, 100*opts.Servers)...)
	longest := map[string]time.Duration{}
	for began, round := time.Now(), 0; round < len(endings) || time.Since(began) < *fleetFor; round++ {
		var aside sync.WaitGroup
		end := endings[round%len(endings)]
		victim, fellow := f.fellows()
		id := victim.ID()
		t.Cleanup(aside.Wait)
		end.play(f, victim, fellow, &aside)
		took := f.awaitNoDeadSeats()
		t.Logf("%s: after %s, %s (%s) had seats for %v", time.Now().Format(time.TimeOnly), end.name, victim.Name, id, took)
		longest[end.name] = max(longest[end.name], took)
		aside.Wait()
		for _, s := range f.Servers() {
			if !s.Running() {
				must(t, s.Remove())
			}
		}
		f.awaitVotesRestored(f.Running()[0], id)
	}
	for _, end := range endings {
		speed.AtMost(t, "the longest that seats outlasted "+end.name, longest[end.name], timing.Unseat)
	}
	l.finish()
}
