package sim

import (
	"slices"
	"testing"
	"time"
)

// A disk goes back, and the only server that saw it get further has no link to it yet. Its server is ready,
// but will stop when they meet. The calls that must succeed after a storm can't be made there.
func TestAServerThatIsAboutToBeRefusedIsNotTakenForHealthy(t *testing.T) {
	m := plain
	m.Servers = 5
	playWith(t, m, func(s scene) {
		spare := slices.DeleteFunc(s.running(), func(p *process) bool { return p.node.Status().View(0).Has(p.id) })
		doomed, witness := spare[0], spare[1]
		mark := doomed.lineage.Running()
		s.require(witness.admit(doomed), "an honest disk is refused")
		s.stop(doomed.machine)
		s.start(doomed.machine)
		doomed = doomed.machine.proc
		doomed.disk.old = true
		witness.node.NoteProgress(doomed.id, mark.Boot, doomed.lineage.Running().Progress+100)
		s.loses = func(k *packet) bool {
			return k.from == doomed && k.to == witness.id || k.from == witness && k.to == doomed.id
		}
		s.runFor(10 * time.Second)
		s.require(slices.Contains(s.readyServers(), doomed), "the server should look healthy")
		s.loses = nil
		s.require(s.exposeOldDisks() && !slices.Contains(s.readyServers(), doomed), "the server is still taken for healthy")
		s.awaitHandovers()
		s.callEverywhere(opWrite, opRead, opScan)
	})
}
