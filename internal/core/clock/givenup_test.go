package clock

import (
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/quorum"
)

func (w *timeWorld) learn(view quorum.View, servers ...*timeServer) {
	for _, s := range servers {
		s.SetVoters(NewVoters(s.id, []quorum.View{view}), w.timer(s))
	}
}

// With a lead, two servers of three are given up, and the first is recovered. The two start behind a cut, and are given
// the word, which leaves their outage out. After the heal they learn of the recovery, and some steps later they get seats.
func TestServersThatWereGivenUpTurnNoClockBack(t *testing.T) {
	for seed := range *clockSeeds {
		for _, steps := range []int{0, 1, 2, 10, 100} {
			w := worldWithALead(seed)
			heir, others := w.servers[0], w.servers[1:]
			was := w.lead(heir)
			w.stop(others[0])
			w.stop(others[1])
			alone := quorum.Config{Number: quorum.RecoveryLeap, Members: []quorum.ServerID{1}}
			w.learn(quorum.View{Current: alone}, heir)
			w.runFor(time.Minute, noCheck)
			w.apart = quorum.Set{2, 3}
			w.boot(others[0])
			w.boot(others[1])
			w.runFor(10*time.Second, noCheck)
			succeed(t, others[0].Confirm(fleetTime+w.now, w.timer(others[0])))
			w.runFor(20*time.Second, noCheck)

			w.apart = nil
			for _, s := range others { // the handshakes
				s.Observe(heir.id, heir.Read(w.timer(heir)), w.timer(s), 0, 0)
				heir.Observe(s.id, s.Read(w.timer(s)), w.timer(heir), 0, 0)
			}
			w.learn(quorum.View{Current: alone}, others...)
			for range steps {
				w.step(noCheck)
			}
			w.learn(quorum.View{Current: quorum.Config{Number: alone.Number + 1, Members: []quorum.ServerID{1, 2, 3}}}, w.servers...)
			w.runFor(10*time.Second, noCheck)
			for _, s := range w.servers {
				if !s.Confirmed || was-w.lead(s) > Tolerance {
					t.Errorf("seed %d, %d steps: the clock of server %d went back by %v; confirmed: %t", seed, steps, s.id, was-w.lead(s), s.Confirmed)
					break
				}
			}
		}
	}
}
