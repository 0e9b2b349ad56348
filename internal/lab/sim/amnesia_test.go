package sim

import (
	"flag"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/register"
)

var (
	amnesiaFirst = flag.Uint64("amnesia-first", 0, "the first seed of TestAmnesia; with one seed, it is traced")
	amnesiaSeeds = flag.Uint64("amnesia-seeds", 200, "how many seeds TestAmnesia runs")
)

// TestAmnesia is a usual seed in which servers also forget single shards, at random moments and
// just after the steps of handovers. Every promise holds, and every shard gets all its copies back.
func TestAmnesia(t *testing.T) {
	t.Parallel()
	marks := Marks{}
	for i := range *amnesiaSeeds {
		w := newWorld(*amnesiaFirst+i, nil)
		if w.marks = marks; *amnesiaSeeds == 1 {
			w.trace = os.Stdout
		}
		w.mix = drawMix(w.dice)
		w.mix.Amnesia = oneOf[perMille](w.dice, 20, 100, 300)
		err := w.try(func() {
			w.createCounters()
			w.bootstrap()
			w.repeat(2*w.mix.FaultGap, func(p *process) { w.forget(p, quorum.Shard(w.IntN(w.mix.Shards))) })
			w.storm()
			w.healMajorities()
			w.healAll()
			w.checkHistory()
			w.checkCounters()
		})
		if err != nil {
			t.Errorf("seed %d: %v", w.seed, err)
			if *amnesiaFirst == 0 {
				return
			}
		}
	}
	for _, mark := range []string{"a member forgot its shard", "a newcomer forgot its consent", "forgot again while withdrawing", "withdrew"} {
		if t.Log(mark, marks[mark]); marks[mark] == 0 && *amnesiaSeeds > 1 {
			t.Errorf("no seed reached %q", mark)
		}
	}
}

// threeShards has one object in shard 0, and another elsewhere.
func threeShards(t *testing.T, script func(s scene, o, other *object)) {
	m := plain
	m.Shards, m.Objects = 3, maxObjects
	playWith(t, m, func(s scene) {
		o := s.objects[0]
		script(s, o, s.objects[slices.IndexFunc(s.objects, func(x *object) bool { return x.shard != o.shard })])
	})
}

func (s scene) restartWithAmnesia(m *machine, shard quorum.Shard, objects perMille) {
	s.stop(m)
	s.forgetShard(m, shard, objects)
	s.start(m)
}

// With no spare server, the shard's only way back to three copies is for the same server to join anew.
func TestAmnesiaCostsOneShardsVoteForAWhile(t *testing.T) {
	threeShards(t, func(s scene, o, other *object) {
		s.doTo(o, 1, opWrite)
		s.doTo(other, 1, opWrite)
		damaged := s.machines[0]
		s.restartWithAmnesia(damaged, o.shard, 1000)
		s.await(10*time.Second, s.unrepaired)
		s.await(10*time.Second, s.unsettled)
		s.require(damaged.disk.records[o.shard].Since > 2, "the server has not joined as a newcomer")
		s.require(len(s.chains[other.shard].configs) == 1, "another shard was reconfigured")
		s.stop(s.machines[1])
		s.doTo(o, 1, opRead)
	})
}

// Servers 1 and 2 alone have a write. Server 2 is destroyed, and server 1 forgets the shard but still has the value.
// The shard must refuse and be reported, the other shards must serve, and a recovery must find the value.
func TestAmnesiaBesideADeathIsReportedAndRecovered(t *testing.T) {
	for name, survivors := range map[string]int{"one member is left": 1, "no member is left": 0} {
		t.Run(name, func(t *testing.T) {
			threeShards(t, func(s scene, o, other *object) {
				damaged, dead, laggard := s.machines[0], s.machines[1], s.machines[2]
				s.stop(laggard)
				s.doTo(o, 1, opWrite)
				s.doTo(other, 1, opWrite)
				best := damaged.disk.objects[o.index]
				s.remove(dead, "is destroyed")
				if s.restartWithAmnesia(damaged, o.shard, 0); survivors == 0 {
					s.forgetShard(laggard, o.shard, 0)
				}
				s.start(laggard)
				s.runFor(time.Minute)

				s.doTo(other, 3, opRead)
				s.require(s.world.read(o).status != register.OK, "a shard with no majority has answered")
				for _, p := range s.running() {
					h := p.node.Status().Health()
					s.require(slices.Equal(h.Lost, []quorum.Shard{o.shard}) && h.Forgotten[damaged.id] == 1, "the lost shard is not reported")
				}
				p, lost := laggard.proc, quorum.Set{dead.id}
				if survivors == 0 {
					s.hearEveryone(p)
					_, err := p.node.Operator().Salvage(lost)
					s.require(err != nil, "a server with amnesia is to be the heir")
					lost = quorum.Set{damaged.id} // an operator may name it, though it runs
				}
				s.addServer("a")
				s.runFor(time.Minute)
				lost.Add(dead.id)

				p = s.machines[len(s.machines)-1].proc
				s.hearEveryone(p)
				s.awaitSalvage(p, lost)
				chains := s.chains
				s.chains = nil // no majority chooses what it is about to enter
				shards, err := p.node.Operator().Recover(lost)
				if s.chains = chains; err != nil || !slices.Equal(shards, []quorum.Shard{o.shard}) {
					s.failf("recovered %v: %v", shards, err)
				}
				truth, forced := s.chains[o.shard], p.node.Status().View(o.shard).Current
				truth.configs, truth.proposals, truth.putForward = append(truth.configs, forced), nil, nil
				truth.installed, truth.retired, truth.leap = forced, len(truth.configs)-1, forced.Number-uint64(len(truth.configs))
				p.finishEvent()
				s.restartHistory(o, best)
				s.await(settleLimit, s.unrepaired)
				s.await(settleLimit, s.unsettled)
			})
		})
	}
}
