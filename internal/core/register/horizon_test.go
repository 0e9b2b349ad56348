package register

import (
	"testing"

	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/votelog"
)

// In these scripts a put takes its tag, and is then held up for as long as a tombstone GC takes.
// Nobody has stored it, so the GC's catch-up misses it. An add then finds no record of the object.

// collect plays a whole tombstone GC, of some other object's tombstone.
func (c *cast) collect() {
	const above = 600 // the tags of first
	old, next := config(1, 1, 2, 3), config(2, 1, 2, 3)
	for _, a := range c.copies[1:] {
		a.SetHorizon(a.horizon.Max(Horizon{Floor: above}))
		a.SetView(quorum.View{Current: old, Next: next}, always)
		a.SetView(quorum.View{Current: next}, always)
		a.SetHorizon(a.horizon.Max(Horizon{Collected: above}))
	}
}

// Adder is a member's part in updates.
type Adder interface {
	Add(name string, done func(Result))
	Receive(from quorum.ServerID, m *Message)
}

// NewAdder is set in adder_test.go.
var NewAdder func(quorum.ServerID, Host, *Replica) Adder

func (c *cast) add(at quorum.ServerID) *ending {
	out := &ending{}
	for _, a := range c.copies[1:] {
		a.adder = NewAdder(a.id, a, a.Replica)
	}
	c.copies[at].adder.Add("k", func(r Result) { out.Result = &r })
	return out
}

// requireNoLostPut fails if the put succeeded, and is ordered before an add that didn't see it.
func (c *cast) requireNoLostPut(put, add *ending) {
	c.t.Helper()
	if add.Result == nil || add.Status != OK || string(add.Version.Value.Data) != "1" {
		c.t.Fatalf("the add has ended as %+v", add.Result)
	}
	if put.Result != nil && put.Status == OK && put.Version.Tag.Less(add.Version.Tag) {
		c.t.Fatalf("the put of 5 succeeded at %v, and an add made 1 at %v", put.Version.Tag, add.Version.Tag)
	}
}

func TestAPutThatOutlivesATombstoneGCIsNotLostUnderACreate(t *testing.T) {
	c := newCast(t, 1, 2, 3)
	put := c.write(1, "5", first)
	c.mail = nil // the offer is lost, so the put will collect votes by queries
	c.collect()
	c.copies[1].resend(c.copies[1].objects["k"].open[0])
	c.oneWay(1, 2)
	c.copies[2].near, c.copies[3].near = 3, 2
	add := c.add(3)
	c.among(2, 3)
	c.deliver(func(l letter) bool { return l.Kind == Answer })
	c.among(1, 2, 3)
	c.requireNoLostPut(put, add)
}

func TestARetryAdoptsNoTagUnderACreate(t *testing.T) {
	c := newCast(t, 1, 2, 3)
	c.copies[1].castVote(votelog.Proposal{Tag: Tag{Time: 100, Boot: first.ID.Boot, Seq: first.ID.Seq}, Until: first.Until, Valid: true})
	c.collect()
	add := c.add(3)
	c.among(1, 2, 3)
	put := c.write(1, "5", retry)
	c.among(1, 2, 3)
	c.requireNoLostPut(put, add)
}

// Such an offer may arrive after the catch-up and before the fence.
func TestAnOfferUnderTheFloorCreatesNoObject(t *testing.T) {
	c := newCast(t, 1, 2, 3)
	put := c.write(1, "5", first)
	for _, a := range c.copies[1:] {
		a.SetHorizon(Horizon{Floor: 600})
	}
	c.among(1, 2, 3)
	if put.Result == nil || put.Status != Expired || !c.copies[2].Entry("k").Tag.IsZero() {
		t.Fatalf("the put has ended as %+v, and server 2 has %v", put.Result, c.copies[2].Entry("k").Tag)
	}
}
