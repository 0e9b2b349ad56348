package feed

import (
	"maps"
	"slices"
	"time"

	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/core/timing"
	"github.com/theseus-mem/theseus/internal/plant"
)

// A version is agreed once each member of a quorum has said, in one view, that it holds that very version. Those are
// the answers that a read would have got, had it begun just before the first of them, and it would have returned the version.
// A write's coordinator hears them anyway, so it can tell watchers as it tells the writer. spec/feed.pml models this.
//
// A member that holds a higher tag doesn't count, and nor does one that spoke in another view. Either could
// reveal a guess that only a minority has stored, and that a retry writes again under another tag.

// maxCounted bounds the versions of one object whose votes are being counted.
const maxCounted = 8

// tally counts who has held the latest versions of one object.
type tally struct {
	versions []counted    // in the order in which they were first heard of
	told     register.Tag // the highest version that watchers have been given
	busy     bool         // the copy has synced a version since the tally began
	usedAt   time.Duration
}

type counted struct {
	tag   register.Tag
	votes quorum.Votes
	value *register.Value // nil until this copy holds it
}

// Watched reports whether the named object is awaited, or under a prefix that is followed.
func (f *Feed) Watched(name string) bool { return f.Awaited(name) || f.log.covers(name) }

// tallyOf returns nil unless the named object is watched.
func (f *Feed) tallyOf(name string) *tally {
	if !f.Watched(name) {
		return nil
	}
	if f.tallies == nil {
		f.tallies = map[string]*tally{}
		f.host.After(timing.Follow, f.dropIdleTallies)
	}
	t := f.tallies[name]
	if t == nil {
		t = &tally{}
		f.tallies[name] = t
	}
	t.usedAt = f.host.Now()
	return t
}

func (f *Feed) dropIdleTallies() {
	now := f.host.Now()
	if maps.DeleteFunc(f.tallies, func(_ string, t *tally) bool { return now-t.usedAt >= timing.Follow }); len(f.tallies) == 0 {
		f.tallies = nil
	} else {
		f.host.After(timing.Follow, f.dropIdleTallies)
	}
}

// ViewChanged forgets the votes of the view before.
func (f *Feed) ViewChanged() { clear(f.tallies) }

// Heard counts a message if its sender was in this copy's view.
func (f *Feed) Heard(from quorum.ServerID, epoch quorum.Epoch, m *register.Message) {
	if f.log == nil && len(f.waiting) == 0 || epoch != f.reg.View().Epoch() && plant.Bug != "watchers count a member that spoke in another view" || m.Origin != 0 || m.Flags&register.Tentative != 0 {
		return
	}
	t := f.tallies[m.Name]
	if t == nil && f.reg.Held(m.Name).Less(m.Held) {
		t = f.tallyOf(m.Name)
	}
	held := m.Held
	if plant.Bug == "watchers are given what a member has yet to sync" {
		held = m.Tag
	}
	if t != nil && t.told.Less(held) {
		f.count(m.Name, t, t.find(held), quorum.Vote{By: from, ConfigRange: m.ConfigRange})
	}
}

func (t *tally) find(tag register.Tag) *counted {
	if i := slices.IndexFunc(t.versions, func(c counted) bool { return c.tag == tag }); i >= 0 {
		return &t.versions[i]
	}
	if len(t.versions) == maxCounted {
		t.versions = slices.Delete(t.versions, 0, 1)
	}
	t.versions = append(t.versions, counted{tag: tag})
	return &t.versions[len(t.versions)-1]
}

func (f *Feed) count(name string, t *tally, c *counted, vote quorum.Vote) (agreed bool) {
	if !c.votes.Has(vote.By) {
		c.votes = append(c.votes, vote)
	}
	view := f.reg.View()
	if plant.Bug == "watchers are given what only the old members hold" {
		view = quorum.View{Current: view.Current}
	}
	if agreed = c.value != nil && (c.votes.Carry(view) || plant.Bug == "watchers are given what only their copy holds"); agreed {
		f.tell(name, t, register.Version{Tag: c.tag, Value: *c.value})
	}
	return agreed
}

func (f *Feed) tell(name string, t *tally, v register.Version) {
	t.told = t.told.Max(v.Tag)
	t.forget(v.Tag)
	f.publishOnceSafe(name, v)
}

// publishOnceSafe waits for a second region where a read would. In a place, only a read knows what to wait for.
func (f *Feed) publishOnceSafe(name string, v register.Version) {
	e, epoch := entryOf(name, v), f.reg.View().Epoch()
	switch {
	case f.owner.MayShow(e) || plant.Bug == "a watcher is sent what only the home has":
		f.publish(name, v)
	case f.host.Space().Transactions || !f.owner.Serves():
		f.hint(e)
	default:
		f.reg.AwaitSafe(name, v.Tag, f.host.Now()+timing.Follow, func(safe bool) {
			f.host.After(0, func() { // its callback must not call into the copy
				if safe && f.reg.View().Epoch() == epoch {
					f.publish(name, v)
				} else {
					f.hint(e)
				}
			})
		})
	}
}

func (t *tally) forget(upTo register.Tag) {
	t.versions = slices.DeleteFunc(t.versions, func(c counted) bool { return !upTo.Less(c.tag) })
}

// voteFor counts this copy, which has just synced e. It sees to it that watchers hear of e, or of a later version.
func (f *Feed) voteFor(t *tally, e register.Entry) {
	busy := t.busy
	t.busy = true
	if value, vote, ok := f.reg.Vouch(e.Name, e.Tag); ok && f.owner.Serves() {
		c := t.find(e.Tag)
		if c.value = new(value.Clone()); f.count(e.Name, t, c, vote) {
			return
		}
	}
	if !f.reg.Propagating(e.Name, e.Tag) {
		f.doWithoutVotes(t, e, busy)
		return
	}
	f.awaitVotes(t, e, busy, f.host.Now()+timing.Hiccup)
}

// awaitVotes does without them after a while. At home, late votes mostly mean that the servers are
// busy. A read would wait for the same syncs and add to the load, so there it waits on, until the given time.
func (f *Feed) awaitVotes(t *tally, e register.Entry, busy bool, until time.Duration) {
	f.host.After(timing.FastPoll, func() {
		switch {
		case !t.told.Less(e.Tag):
		case f.reg.HasHome() && f.host.Now() < until && f.reg.Propagating(e.Name, e.Tag):
			f.awaitVotes(t, e, busy, until)
		default:
			f.doWithoutVotes(t, e, busy)
		}
	})
}

// doWithoutVotes has an object read. The copy reads a busy one itself, once for all its followers, which may be far away.
func (f *Feed) doWithoutVotes(t *tally, e register.Entry, busy bool) {
	if !busy || e.Deleted || e.Size > f.host.Limits().EntryPageBytes || !f.owner.Serves() || f.Awaited(e.Name) {
		t.forget(e.Tag)
		f.hint(e)
		return
	}
	f.reg.Read(e.Name, register.Tag{}, f.host.Now()+timing.Follow, func(res register.Result) {
		res.Version.Value = res.Version.Value.Clone()
		f.host.After(0, func() { // a read's callback must not call into the copy
			switch {
			case res.Status != register.OK || res.Version.Tag.Less(e.Tag):
				f.hint(e)
			case res.Version.Tag != t.told:
				f.tell(e.Name, t, res.Version)
			}
		})
	})
}
