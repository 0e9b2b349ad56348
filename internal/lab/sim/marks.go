package sim

import (
	"slices"

	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/reconfig"
	"github.com/theseus-mem/theseus/internal/core/register"
)

// Marks counts the rare things that a run reached, to show that it tested them.
type Marks map[string]int

func (w *world) mark(what string) { w.marks[what]++ }

func (w *world) markChoice(t *truth, members []quorum.ServerID) {
	for _, id := range members {
		was := func(c quorum.Config) bool { return c.Has(id) }
		switch {
		case was(t.configs[len(t.configs)-1]):
		case w.listener(id) == nil:
			w.mark("chosen while the newcomer is down")
		case slices.ContainsFunc(t.configs, was):
			w.mark("rejoined a shard")
		}
	}
}

func (w *world) markDelivery(p *process, k *packet) {
	if k.Epoch != 0 && p.node.Status().Shards() > 0 {
		switch mine := p.node.Status().View(k.Shard).Epoch(); {
		case k.Epoch+6 <= mine:
			w.mark("message three configurations late")
		case mine+4 <= k.Epoch:
			w.mark("jumped two configurations")
		}
	}
	switch m := k.Body.(type) {
	case *reconfig.Promise:
		w.markIf(m.Members != nil, "promise reveals a proposal")
	case *reconfig.Outbid:
		w.mark("outbid")
	case *reconfig.List:
		w.markIf(m.After != "", "second page of a listing")
		w.markIf(m.Skip != 0, "a difference that is not recent")
	case *reconfig.Listing:
		w.markIf(len(m.Entries) > w.mix.Limits.PullWindow*w.mix.Limits.FetchNames, "more chunks than a window")
		w.markIf(m.Recent && k.Epoch%2 == 1, "a seal lists recent changes")
		w.markIf(m.Recent && slices.ContainsFunc(m.Entries, func(e register.Entry) bool { return e.Tag.IsZero() }), "a recent name that the source lacks")
	case *reconfig.Values:
		w.markIf(len(m.Again) > 0, "values outgrew their chunk")
	case *register.Message:
		w.markIf(m.Kind == register.Accept && len(m.Via) > 0, "offer accepted after being passed on")
		w.markIf(m.Kind == register.Refuse && len(m.Via) > 0, "offer refused after being passed on")
		w.markIf(m.Kind != register.Offer && m.Origin != 0, "passed on to the newcomer")
		w.markIf(m.Kind == register.Offer && p.node.Status().Shards() > 0 && m.Base < p.node.Status().View(k.Shard).Current.Number,
			"offer from a retired configuration")
	}
}

func (w *world) markIf(reached bool, what string) {
	if reached {
		w.mark(what)
	}
}
