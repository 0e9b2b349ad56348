package node

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/theseus-mem/theseus/internal/core/logs"
	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/core/update"
)

// This file has the ordinary calls of a shard whose places are sequenced (update/doc.go). There a commit is
// acknowledged while it may be only in its place's proposal. So:
//
//   - A plain write becomes an update, and so does its flush.
//   - A read is a snapshot of one name.
//   - An index, and so a listing, first has a quorum store the commits under its prefix.

var _ update.PlaceHost = (*shard)(nil)

func (s *shard) Sequenced() bool { return s.space.Transactions }
func (s *shard) MayDate() bool   { return s.node.host.TimeConfirmed() || s.node.host.TimeIsLowerBound() }

// inPlace is false for an internal object, such as a hold, whose updates are agreed as in any other shard.
func (s *shard) inPlace(name string) bool { return s.Sequenced() && !register.Internal(name) }

func (r *Request) needsTransactions() bool {
	return r.Op >= Snapshot && r.Op <= Replay || r.Op == Update && r.Update.Action == update.Transact
}

// asUpdate is for a plain write. The update has the write's id, and the Value is still the request's.
func (r *Request) asUpdate() {
	a := r.Attempt
	r.Op, r.Update = Update, &update.Update{Action: update.Put, Value: r.Value, TTL: a.TTL, ExpiresBy: a.ExpiresBy, From: a.From, Until: a.Until}
	if r.Value.Deleted {
		r.Update.Action, r.Update.Value, r.Value = update.Delete, register.Value{}, register.Value{}
	}
	r.linkUpdate()
}

// withdraw is a Flush in a sequenced place. It puts a failure on record under the write's id, unless that has an outcome.
func (r *router) withdraw(s *shard, req Request, done func(Reply)) {
	write := cmp.Or(req.Link.ID, req.Known.WriteID())
	id := register.Tag{Time: req.Attempt.Born, Boot: write.Boot, Seq: write.Seq}
	u := &update.Update{ID: id, Action: update.Delete, Condition: update.IfVersion}
	r.begin(s, 0, Request{Op: Update, Name: req.Name, Update: u, Sum: req.Sum, Timeout: req.Timeout}, func(reply Reply) {
		if Withdrawn(reply) {
			done(Reply{Size: len(reply.Version.Value.Data)})
		} else {
			done(status(register.Unavailable))
		}
	})
}

// Withdrawn reports whether the answer to a withdrawal shows that the update can't be applied from now on.
// Either its outcome is on record, or it is older than the records, and then the answer has a time that would do.
func Withdrawn(r Reply) bool { return r.Status == register.OK || !r.Version.Tag.IsZero() }

// read is Replica.Read for a client. done must not call back into the copy.
func (s *shard) read(name string, known register.Tag, deadline time.Duration, done func(register.Result)) {
	own := s.Copy()
	switch {
	case own == nil:
		done(register.Result{Status: register.Moved})
	case !s.Sequenced():
		own.Read(name, known, deadline, done)
	default:
		own.Updates.Snapshot(s.selectName(name, known, deadline), deadline, func(state update.State) {
			res := register.Result{Status: state.Status, Version: state.Objects[name]}
			if res.Unchanged = res.Version.Tag == known && !known.IsZero(); res.Unchanged {
				res.Version.Value.Data, res.Version.Value.Sum = nil, 0
			}
			done(res)
		})
	}
}

// replyToRead is for the result of a read or a snapshot.
func replyToRead(id uint64, res register.Result) Reply {
	if res.Status == update.Closed {
		return Reply{ID: id, Result: register.Result{Status: register.Unavailable}, Verdict: update.HalfRestored}
	}
	return Reply{ID: id, Result: res}
}

// spread has a quorum store every commit under a prefix that was chosen before it began.
type spread struct {
	*coordinator
	shard    *shard
	req      Request
	deadline time.Duration
	done     func(register.Status)
}

func (p *spread) begin() {
	if quorum.HashTag(p.req.Name) != "" {
		p.places([]string{p.req.Name}, func() { p.done(register.OK) })
	} else {
		p.findPlaces("")
	}
}

// findPlaces goes through those of which a quorum has a proposal with commits. Those of any other are all stored.
func (p *spread) findPlaces(after string) {
	req := Request{Op: Proposals, After: after, Timeout: p.deadline - p.Now()}
	p.router.indexCopies(p.shard, req, nil, func(page Reply) {
		if page.Status != register.OK {
			p.done(page.Status)
			return
		}
		var places []string
		for _, e := range page.Entries {
			place := strings.TrimPrefix(e.Name, update.PlaceProposals)
			if after = e.Name; !update.HasNoCommits(e.Tag) && (quorum.HashTag(place) != "" || p.req.lists(place)) {
				places = append(places, place)
			}
		}
		p.places(places, func() {
			if page.More {
				p.findPlaces(after)
			} else {
				p.done(register.OK)
			}
		})
	})
}

func (r *Request) lists(name string) bool {
	return logs.Span{Prefix: r.Name, WithLogs: r.WithLogs}.Covers(name) && name > r.After
}

// places spreads a window of them at a time.
func (p *spread) places(places []string, then func()) {
	p.After(0, func() { // a read's callback must not call into the copy
		switch window := places[:min(len(places), 4*p.limits.ScanWindow)]; {
		case len(places) == 0:
			then()
		case !p.shard.Serves():
			p.done(register.Moved)
		default:
			each(window, p.place, func(status register.Status) {
				if status == register.OK {
					p.places(places[len(window):], then)
				} else {
					p.done(status)
				}
			})
		}
	})
}

// place takes a snapshot that reads nothing, and so has only the versions that may not be on a quorum. A read puts them there.
func (p *spread) place(place string, done func(register.Status)) {
	own := p.shard.Copy()
	own.Updates.Snapshot(update.Selection{Place: place, Covers: p.req.lists}, p.deadline, func(state update.State) {
		p.After(0, func() {
			switch {
			case state.Status != register.OK:
				done(state.Status)
			case !p.shard.Serves() || p.shard.Copy() != own:
				done(register.Moved)
			default:
				each(slices.Sorted(maps.Keys(state.Objects)), func(name string, done func(register.Status)) {
					latest := register.HeadStart{Held: own.Entry(name).Tag, TagWillDo: true}
					own.ReadNow(name, latest, p.deadline, func(res register.Result) { done(res.Status) })
				}, done)
			}
		})
	})
}

// each starts a task for every item. Once all have ended, it calls done with OK or with one of their failures.
func each[T any](items []T, start func(T, func(register.Status)), done func(register.Status)) {
	open, result := len(items)+1, register.OK
	ended := func(status register.Status) {
		if status != register.OK {
			result = status
		}
		if open--; open == 0 {
			done(result)
		}
	}
	for _, item := range items {
		start(item, ended)
	}
	ended(register.OK)
}
