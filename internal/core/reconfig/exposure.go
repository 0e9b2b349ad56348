package reconfig

import (
	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/region"
	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/core/timing"
	"github.com/theseus-mem/theseus/internal/plant"
)

// comparer finds out which of a copy's versions are exposed (register/exposure.go), when the copy has started or taken its seat.
// Until then each read asks another region. In a sequenced place the proposal tells, and it only fetches those that it may lack.
type comparer struct {
	*local
	puller *Puller

	begun bool // in this era
}

func (c *comparer) endEra() { c.begun = false }

func (c *comparer) begin() {
	if !c.begun && c.Serves() && c.copy.SurvivesRegion() && !c.copy.Updates.Sequenced() && !c.copy.KnowsExposure() && !c.record.View.Joint() {
		c.begun = true
		c.after(0, c.compare)
	}
	if !c.begun && c.Serves() && c.copy.Updates.LacksFarProposals() && !c.record.View.Joint() {
		c.begun = true
		c.after(0, c.pullFromFar)
	}
}

// pullFromFar fetches any proposal that a former member sent only to the far copy (update/blind.go).
func (c *comparer) pullFromFar() {
	current, era := c.record.View.Current, c.era
	if c.copy.InOneRegion() || current.IsStandIn(c.self) { // only a new view changes that
		return
	}
	g := &gather{paced: true, giveUp: true, enough: func(pulled quorum.Set) bool { return c.copy.InTwoRegions(pulled.Has) }}
	for _, id := range current.Members {
		if peer := c.host.Peer(id); peer.Suspect || !region.Differ(peer.Region, c.host.Peer(c.self).Region) {
			g.failed.Add(id)
		}
	}
	g.done = func(ok bool) {
		switch {
		case c.era != era:
		case ok:
			c.afterSync(func() { c.copy.Updates.NoteFarPulled() })
		default:
			c.after(timing.Resend, c.pullFromFar)
		}
	}
	c.puller.gather(g)
}

// compare leaves out the stand-ins, beside which every version would seem exposed. While no second region answers,
// any member that knows will do. So a home that is cut off can restart or replace its servers, one at a time.
func (c *comparer) compare() {
	current, era := c.record.View.Current, c.era
	enough := func(yes func(quorum.ServerID) bool) bool { return current.Majority(yes) && c.copy.InTwoRegions(yes) }
	able := func(id quorum.ServerID) bool { return !current.IsStandIn(id) && !c.host.Peer(id).Suspect }
	if c.copy.InOneRegion() || current.IsStandIn(c.self) { // only a new view changes that
		return
	}
	g := &gather{paced: true, giveUp: true, fromComplete: true, findsAhead: true, enough: func(pulled quorum.Set) bool { return enough(pulled.Has) }}
	if g.secondHand = !enough(able); g.secondHand {
		g.enough = func(pulled quorum.Set) bool { return len(pulled) > 1 }
	}
	for _, id := range current.Members {
		if !able(id) {
			g.failed.Add(id)
		}
	}
	g.done = func(ok bool) {
		switch {
		case c.era != era:
		case ok:
			if plant.Bug == "a comparison finds nothing exposed" {
				g.ahead = nil
			}
			c.afterSync(func() { c.copy.EndComparison(g.ahead) })
		default:
			c.after(timing.Resend, c.compare)
		}
	}
	c.copy.BeginComparison()
	c.puller.gather(g)
}

// exposed lists the copy's versions that may not be shown. It reports false if it doesn't know them, or they are too many for a message.
func (l *local) exposed() (entries []register.Entry, complete bool) {
	for _, name := range l.copy.Exposed() {
		if e := l.copy.Entry(name); !l.copy.MayShow(e) {
			entries = append(entries, register.Entry{Name: name, Tag: e.Tag})
		}
	}
	if !l.copy.KnowsExposure() || len(entries) > l.host.Limits().FetchNames {
		return nil, false
	}
	if plant.Bug == "a neighbour passes nothing on as exposed" {
		entries = nil
	}
	return entries, true
}
