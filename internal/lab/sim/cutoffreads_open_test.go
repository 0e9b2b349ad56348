package sim

import (
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/node"
	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/core/space"
	"github.com/theseus-mem/theseus/internal/core/update"
	"github.com/theseus-mem/theseus/internal/lab/testutil/openbug"
)

func TestAValueThatWasReadOutlivesItsHome(t *testing.T) {
	bug := openbug.Expect(t, "read-shows-write-that-home-loses")
	newHomeLayout("aaabbc", space.Region).compare(t, bug, func(s homeTrial) {
		home, far := s.members()
		s.spaces.spaceOf["x"] = "plaza"
		s.require(s.ask(home[0], node.Request{Op: node.Write, Value: counterValue(1)}).Status == register.OK, "the first write fails")
		if s.triggered {
			s.cutOff("a", time.Hour)
		}
		s.ask(home[0], node.Request{Op: node.Write, Value: counterValue(2)})
		before := s.ask(home[0], node.Request{Op: node.Read})
		s.destroyRegionOf(1)
		s.runFor(time.Minute)
		s.requireRecovered("a")
		s.runFor(10 * time.Second)
		after := s.ask(far, node.Request{Op: node.Read})
		s.require(after.Status == register.OK && !after.Version.Tag.IsZero(), "the object is not recovered")
		s.expect(before.Status != register.OK || !after.Version.Tag.Less(before.Version.Tag), "a read returns an older version than an earlier read did")
	})
}

// The write that comes as the cut begins fills the place's proposal. In the control it is small.
func TestACutOffHomeReadsAPlaceInWhichAnObjectExpires(t *testing.T) {
	bug := openbug.Expect(t, "cut-off-home-stops-reading-a-place")
	l := newHomeLayout("aaabc", space.Region)
	l.Spaces[0].Transactions, l.Limits.Place.ProposalBytes = true, 1000
	l.compare(t, bug, func(s homeTrial) {
		home, _ := s.members()
		ask := func(req node.Request) register.Status {
			s.spaces.spaceOf[req.Name] = "plaza"
			return s.ask(home[0], req).Status
		}
		visit := &update.Update{Action: update.Put, Value: counterValue(1), TTL: 5 * time.Second}
		s.require(ask(node.Request{Op: node.Update, Name: "{room}/visitor", Update: visit}) == register.OK, "the first put fails")
		s.runFor(100 * ms)
		s.cutOff("a", time.Hour)
		mesh := counterValue(1)
		if s.triggered {
			mesh = paddedTo(1200, mesh)
		}
		ask(node.Request{Op: node.Write, Name: "{room}/mesh", Value: mesh})
		s.runFor(10 * time.Second)
		status := ask(node.Request{Op: node.SnapshotPage, Name: "{room}/", Prefix: "{room}/"})
		s.expect(status == register.OK, "in its home, a read of the place ends as "+statusNames[status])
	})
}
