package reconfig

import (
	"slices"
	"time"

	"github.com/theseus-mem/theseus/internal/core/invariant"
	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/timing"
)

// The members that stay are a majority, so they can install a configuration before its newcomer has filled.
// That successor is then behind: it lacks what was written while it warmed. Quorums don't mind. But if the
// others are lost too, those writes are only on the leaver, which a recovery may come too late for.
//
// So a successor that is behind goes on pulling, from a majority of the members or else from the leaver.
// The leaver keeps its copy meanwhile, unless the successor is silent.
//
// The leaver may have a write that never finished, or a value that has been deleted since it left. Tombstone GC
// and a flush (node/flush.go) must know that none of those can still reach a member, and both need every member.
//
// Invariant: a copy pulls from its leaver only until it first takes part in either. It refuses both while it is behind.
//
// None of this is durable. A server that has restarted can't tell what it took part in, and so has no role here.

// successor is a member's side of all this, and answers a leaver that asks to be released. The leaver's is in leave.go.
type successor struct {
	*local
	polls    *polls
	puller   *Puller
	damage   *Damage
	rereader *rereader

	succession succession
}

func (su *successor) endCopy() { su.succession = succession{} }

type succession struct {
	leaver quorum.ServerID // zero unless the copy is behind
	gather *gather
	since  time.Duration // when its first began
	asked  bool          // the leaver is waiting to hear that it has caught up
}

// behind reports whether this copy has taken a member's seat, and may yet pull from that server.
func (su *successor) behind() bool { return su.succession.leaver != 0 }

// noteView is told of the view that is about to be entered.
func (su *successor) noteView(view quorum.View) {
	before, consent := su.record.View, su.record.Consent
	switch {
	case !su.votes() || Overrules(view, before.Newest().Number), before.Has(su.self) && !view.Has(su.self):
		su.succession = succession{}
	case view.Has(su.self):
		for _, id := range before.Current.Members {
			if consent != nil && !slices.Contains(consent, id) && su.Complete() { // a stand-in has Backfill
				su.succession = succession{leaver: id}
			}
		}
	}
}

// pullIfBehind is for each view after the joint one, in which the fill does the same.
func (su *successor) pullIfBehind() {
	current, leaver := su.record.View.Current, su.succession.leaver
	if !su.behind() || !current.Has(su.self) {
		return
	}
	invariant.Check(su.Complete(), "a stand-in has a backfill, and is never behind")
	if su.succession.gather == nil {
		su.succession.since = su.host.Now()
	}
	g := &gather{leaver: leaver}
	g.enough = func(pulled quorum.Set) bool {
		// A full disk may need a tombstone GC to make room, and a value may be unreadable everywhere.
		// So neither holds this up for longer than the leaver waits.
		late := su.host.Now()-su.succession.since > timing.Notice
		lacksSome := !late && !su.host.Peer(leaver).Down && slices.ContainsFunc(g.unread, su.puller.lacks)
		return current.Majority(pulled.Has) && !lacksSome || pulled.Has(leaver) || late && su.diskFull()
	}
	g.done = func(ok bool) {
		if ok {
			su.endSuccession()
		}
	}
	su.succession.gather = g
	su.puller.gather(g)
}

// endSuccession also ends the pulls that were overtaken, so that nothing more comes from the leaver.
func (su *successor) endSuccession() {
	was := su.succession
	su.succession = succession{}
	su.puller.endPullsOf(was.gather)
	if was.asked {
		su.confirmInstalled(was.leaver)
	}
}

// isBehind reports whether this copy is behind the former member that has asked to be released.
func (su *successor) isBehind(asker quorum.ServerID) bool {
	behind := su.succession.leaver == asker
	su.succession.asked = su.succession.asked || behind
	return behind
}

// confirmInstalled tells a removed member that the joint view is over, once this member knows that durably.
func (su *successor) confirmInstalled(to quorum.ServerID) {
	if su.Serves() {
		m := su.damage.InstalledMessage(0)
		m.NeedsMore = su.polls.needsAnswer(to) || m.NeedsMore || su.rereader.owed()
		m.Behind = su.isBehind(to)
		su.afterSync(func() {
			m.AwaitsLog = su.copy.Log.Awaits(to)
			su.tell(to, m)
		})
	}
}
