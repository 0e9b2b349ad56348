package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/node"
	"github.com/theseus-mem/theseus/internal/core/reconfig"
	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/core/update"
)

// The last member drains, the operator recovers, and no newcomer finishes copying before the notice runs out.
func TestARecoveryKeepsACopyOffADrainingServer(t *testing.T) {
	for _, after := range []time.Duration{300 * ms, 10 * time.Second} {
		for _, atLeaver := range []bool{false, true} {
			t.Run(fmt.Sprint(after, " into the drain, at the leaver: ", atLeaver), func(t *testing.T) {
				play(t, func(s scene) { s.recoverBesideALeaver(after, atLeaver) })
			})
		}
	}
}

func (s scene) recoverBesideALeaver(after time.Duration, atLeaver bool) {
	leaver := s.machines[0]
	s.do(leaver.id, opWrite)
	acknowledged := leaver.disk.objects[0]
	s.destroy(s.machines[1].id, s.machines[2].id)
	for range 3 {
		s.addServer(leaver.region)
	}
	s.runFor(10 * time.Second)
	s.drain(leaver)
	s.runFor(after)
	s.loses = func(k *packet) bool {
		return is[*reconfig.Values](k)
	}
	at := s.other(leaver)
	if atLeaver {
		at = leaver.proc
	}
	s.recoverFromEverything(at)
	s.runFor(10 * time.Second)
	if !leaver.gone {
		s.remove(leaver, "runs out of notice")
	}
	s.require(s.newestOnAnyDisk(s.objects[0]).Tag == acknowledged.Tag, "the acknowledged value has gone with the leaver")
	s.loses = nil
	s.runFor(time.Minute)
	s.do(s.anyReady().id, opRead)
}

// The leaver's copy is merged, and then overruled. A client deletes two objects before the leaver can look for them in the shard.
// The leaver is still trying to retire the record of one, so it adds promises to its copy, and then reads that object's tombstone.
func TestAnOverruledCopyThatWasMergedSavesNothing(t *testing.T) { deleteBesideAMergedCopy(t, false) }

func TestAnOverruledCopyThatWasMergedSavesNothingAfterARestart(t *testing.T) {
	deleteBesideAMergedCopy(t, true)
}

func deleteBesideAMergedCopy(t *testing.T, restarts bool) {
	play(t, func(s scene) {
		leaver := s.machines[0]
		put := node.Request{Op: node.Update, Name: "y", Update: &update.Update{Action: update.Put, Value: text("secret")}}
		s.ask(leaver.proc, put)
		s.runFor(time.Minute)
		put.Name = "x"
		s.ask(leaver.proc, put)
		s.destroy(s.machines[1].id, s.machines[2].id)
		for range 3 {
			s.addServer(leaver.region)
		}
		s.runFor(10 * time.Second)
		s.drain(leaver)
		s.runFor(10 * time.Second)
		s.loses = func(k *packet) bool {
			req, request := k.Body.(*node.Request)
			return request && k.from.machine == leaver && req.Name != s.objects[0].name // which the oracle reads at any server
		}
		at := s.other(leaver)
		s.recoverFromEverything(at)
		if restarts {
			s.stop(leaver)
			s.start(leaver)
			s.drain(leaver)
		}
		for _, name := range []string{"x", "y"} {
			deletion := s.ask(at, node.Request{Op: node.Update, Name: name, Update: &update.Update{Action: update.Delete, Condition: update.IfPresent}})
			s.require(deletion.Status == register.OK && deletion.Verdict == update.Applied, "the object is not deleted")
		}
		s.loses = nil
		s.runFor(time.Minute)
		s.require(leaver.gone && s.marks[string(reconfig.SavedOverruled)] == 0, "the deleted value has been saved")
	})
}
