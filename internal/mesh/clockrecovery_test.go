package mesh

import (
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/lab/testutil/openbug"
)

// With a lead, two servers of three are lost, and the third is recovered as the only member. The two start behind
// a cut, and resume from their saved time. The cut heals, and they are given seats again, as the shards lack copies.
func TestAfterARecoveryNoLoneClockGoesBack(t *testing.T) {
	bug := openbug.Expect(t, "lone-survivor-follows-lost-clock")
	w := worldWithALead(1)
	survivor, old := w.servers[2], w.views
	w.outlive()
	w.moveTo(1, survivor)
	survivor.outbid(w.timer(survivor))
	was := w.lead(survivor)

	w.cut, w.views = survivor.region(), old
	w.boot(w.servers[0])
	w.boot(w.servers[1])
	w.runUntil(t, "the lost servers' time", w.servers[0].confirmed.Load)
	w.cut = -1
	w.runFor(time.Second, noCheck)
	w.moveTo(2, w.servers...)
	w.requireNoGain(t, was)
	for _, s := range w.servers {
		if back := was - w.lead(s); back > clockTolerance {
			bug.Errorf("server %d has confirmed a time that is %v behind the survivor's old one", s.id, back)
		}
	}
}
