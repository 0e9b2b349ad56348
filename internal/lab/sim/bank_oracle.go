package sim

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/theseus-mem/theseus/internal/core/feed"
	"github.com/theseus-mem/theseus/internal/core/logs"
	"github.com/theseus-mem/theseus/internal/core/node"
	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/core/space"
	"github.com/theseus-mem/theseus/internal/core/update"
)

// place is a sequenced place. The oracle counts the votes for its proposals as they are sent, and so knows
// the very step at which each commit is chosen. It requires of that sequence:
//
//   - Each commit is what some call would do to the state before it, or an expiry. No call makes two.
//   - Each answer is true of one state that was the latest at some step of its call.
//
// Together those are strict serializability.
type place struct {
	prefix          string
	shard           quorum.Shard
	accounts, items []string
	quietUntil      time.Duration
	followers       int

	proposed  map[register.Tag]proposedTail
	votes     map[ballotInView]map[quorum.ServerID]uint64 // each member's latest
	commits   []*chosenCommit
	collected map[string]register.Tag // the newest tombstone of each name that any copy has dropped
	passed    uint64                  // the latest revision that a cursor has had

	stopped  bool // a proposal with commits is unreadable everywhere
	unjudged bool // the oracle can't follow the place, until restartPlace

	first        placeState   // before the commits, which is empty until a recovery or a write-off
	inherited    uint64       // the latest revision in that
	earlier      []placeState // that the place had before
	lastProposed []placeState // those of them in the last sequence's proposals, at which a call that spans both may fail
}

type ballotInView struct {
	ballot register.Tag
	epoch  quorum.Epoch
}

type proposedTail struct {
	base    uint64
	commits []update.Commit
}

type chosenCommit struct {
	update.Commit
	state placeState // after it
	by    *trade

	log     logModel // after it
	numbers []int64  // of its appends
}

type placeState map[string]register.Version

func (s placeState) of(name string) register.Version {
	if v, has := s[name]; has {
		return v
	}
	return register.Version{Value: register.Value{Deleted: true}}
}

func newPlace(prefix string, shard quorum.Shard) *place {
	return &place{
		prefix: prefix, shard: shard, accounts: []string{prefix + "a0", prefix + "a1", prefix + "a2"}, items: []string{prefix + "i0", prefix + "i1"},
		collected: map[string]register.Tag{}, first: placeState{},
		proposed: map[register.Tag]proposedTail{}, votes: map[ballotInView]map[quorum.ServerID]uint64{},
	}
}

func (o *place) names() []string { return slices.Concat(o.accounts, o.items) }

// stateAfter is the state after so many commits.
func (o *place) stateAfter(n int) placeState {
	if n == 0 {
		return o.first
	}
	return o.commits[n-1].state
}

func (o *place) latest(name string) register.Version { return o.stateAfter(len(o.commits)).of(name) }

// was reports whether any state matches, from the one after so many commits on.
func (o *place) was(since int, match func(placeState) bool) bool {
	return match(o.stateAfter(since)) || slices.ContainsFunc(o.commits[since:], func(c *chosenCommit) bool { return match(c.state) })
}

// tagOn is the version that a disk answers for, as an object or in its proposal.
func (o *place) tagOn(d *disk, name string) register.Tag {
	tag := cmp.Or(d.others[name].Tag, o.collected[name])
	for _, v := range slices.Concat(o.proposed[d.others[update.PlaceProposals+o.prefix].Tag].commits...) {
		if v.Name == name {
			tag = tag.Max(v.Tag)
		}
	}
	return tag
}

// upTo counts the commits up to a revision.
func (o *place) upTo(revision uint64) int {
	n := len(o.commits)
	for n > 0 && o.commits[n-1].Revision() > revision {
		n--
	}
	return n
}

func (w *world) placeOf(name string) *place {
	for _, o := range w.places {
		if strings.HasPrefix(logs.Owner(name), o.prefix) {
			return o
		}
	}
	return nil
}

func sameVersion(a, b register.Version) bool {
	return a.Tag == b.Tag && a.Value.Deleted == b.Value.Deleted && a.Value.Expires == b.Value.Expires && bytes.Equal(a.Value.Data, b.Value.Data)
}

func sameCommit(a, b update.Commit) bool {
	return slices.EqualFunc(a, b, func(a, b update.Object) bool { return a.Name == b.Name && sameVersion(a.Version, b.Version) })
}

// shows reports whether an answer is true of a version. An object whose tombstone has been collected has no tag.
func shows(answer, v register.Version) bool {
	return sameVersion(answer, v) || v.Value.Deleted && (answer.Tag.IsZero() || answer.Value.Deleted && answer.Tag.Less(v.Tag))
}

// notePlacePut sees every version that goes to a disk.
func (w *world) notePlacePut(p *process, name string, v register.Version) {
	if p.dead || v.Value.Damaged {
		return
	}
	for _, o := range w.places {
		if name == update.PlaceProposals+space.PlaceOf(o.prefix) {
			base, commits := update.ProposedCommits(v)
			o.proposed[v.Tag] = proposedTail{base, commits}
			w.markIf(v.Value.Deleted && w.stormy, "a place retires")
		}
	}
	if o := w.placeOf(name); o != nil && !o.unjudged && !p.salvages(o.shard) {
		collected := v.Value.Deleted && v.Tag == o.collected[name] // so a place that has restarted may not have it
		if !sameVersion(v, o.stateAfter(o.upTo(v.Tag.Time)).of(name)) && !v.Tag.Less(o.first[name].Tag) && !collected {
			w.failf("%v stores %q at %v, which no chosen commit has", p, name, v.Tag)
		}
		if tombstone := p.droppedOthers[name]; !v.Value.Deleted && v.Tag.Less(tombstone) && !p.orphan[o.shard] {
			w.failf("%v stores %q at %v after dropping its tombstone at %v", p, name, v.Tag, tombstone)
		}
	}
}

// notePlaceVote sees every message of a register. A vote for a proposal is one for the earlier ones of its ballot too.
func (w *world) notePlaceVote(p *process, s quorum.Shard, m *register.Message) {
	vote, ok := m.Payload.(*update.Message)
	if ok && vote.Kind == update.Offer {
		w.mark("a sequencer puts off its vote")
	}
	if !ok || vote.Kind != update.Propose && vote.Kind != update.Accepted {
		return
	}
	for _, o := range w.places {
		if o.shard != s || !strings.HasSuffix(m.Name, space.PlaceOf(o.prefix)) || o.unjudged || p.leftOut(s) {
			continue
		}
		if w.syncedTag(p.disk, nameOnDisk(s, update.ProposalRecord(m.Name))).Less(m.Tag) {
			w.failf("%v votes for proposal %v, which it has not synced", p, m.Tag)
		}
		key := ballotInView{plainOf(m.Tag), vote.Epoch}
		if o.votes[key] == nil {
			o.votes[key] = map[quorum.ServerID]uint64{}
		}
		votes := o.votes[key]
		chosen := func() (highest uint64) {
			for _, n := range votes {
				if p.node.Status().View(s).Quorum(func(id quorum.ServerID) bool { return votes[id] >= n }) {
					highest = max(highest, n)
				}
			}
			return highest
		}
		before := chosen()
		votes[p.id] = max(votes[p.id], m.Tag.RMW)
		if key.ballot.RMW = chosen(); key.ballot.RMW > before {
			w.choose(o, key.ballot)
		}
	}
}

// noteSoleVote sees every sync. A recovery's only heir has nobody to send its votes to.
func (w *world) noteSoleVote(p *process, name string, tag register.Tag) {
	for _, o := range w.places {
		if !o.unjudged && name == update.PlaceProposals+o.prefix && slices.Equal(p.disk.records[o.shard].View.Members(), []quorum.ServerID{p.id}) {
			w.choose(o, tag)
		}
	}
}

// choose adds a proposal's new commits to the sequence. An earlier ballot may reach its quorum after a later one, and then has none.
func (w *world) choose(o *place, proposal register.Tag) {
	t := o.proposed[proposal]
	at := o.upTo(t.base)
	for i, commit := range slices.DeleteFunc(slices.Clone(t.commits), func(c update.Commit) bool { return c.Revision() <= o.inherited }) {
		if at+i < len(o.commits) {
			if !sameCommit(commit, o.commits[at+i].Commit) {
				w.failf("proposal %v of %q is chosen with revision %d in place of %d", proposal, o.prefix, commit.Revision(), o.commits[at+i].Revision())
			}
			continue
		}
		if commit.Revision() <= o.passed {
			w.failf("revision %d of %q is chosen after a cursor has passed it", commit.Revision(), o.prefix)
		}
		before := o.stateAfter(len(o.commits))
		c := &chosenCommit{Commit: commit, state: maps.Clone(before)}
		for _, v := range commit {
			c.state[v.Name] = v.Version
		}
		o.commits = append(o.commits, c)
		w.logf(nil, "revision %d of %q is chosen", commit.Revision(), o.prefix)
		w.markIf(commit.Revision() <= proposal.Time, "a commit is chosen by a later ballot")
		if len(withoutLogs(commit)) > 0 {
			w.explain(o, before, c)
		}
		w.extendLog(o, c)
	}
}

// explain finds what made a commit. Of one that only deletes, that is certain only once a call is answered.
func (w *world) explain(o *place, before placeState, commit *chosenCommit) {
	i := slices.IndexFunc(w.trades, func(c *trade) bool { return c.place == o && c.makes(before, commit.Commit) })
	onlyDeletes := !slices.ContainsFunc(withoutLogs(commit.Commit), func(v update.Object) bool { return !v.Value.Deleted })
	if i >= 0 {
		if !onlyDeletes {
			w.credit(w.trades[i], len(o.commits)-1)
		}
		return
	}
	for _, v := range commit.Commit {
		if !strings.HasPrefix(v.Name, o.prefix) {
			continue // a value that a salvage has saved expires too
		}
		expires := before.of(v.Name).Value.Expires
		if !onlyDeletes || expires == 0 || expires > w.latestTime {
			w.failf("no call or expiry explains revision %d of %q", commit.Revision(), o.prefix)
		}
		if o.first[v.Name].Value.Expires == expires {
			continue // its call was in an earlier sequence
		}
		gave := func(c *chosenCommit) bool { return c.state.of(v.Name).Value.Expires == expires }
		c := o.commits[slices.IndexFunc(o.commits, gave)].by
		due := c.began + uint64(c.steps[len(c.steps)-1].TTL.Microseconds())
		if w.mix.Walls != noClusterClock && w.early(lease{due: due}) {
			w.failf("%v expires %d µs before its time", c, due-w.trueTime())
		}
	}
	w.mark("expired in a place")
}

// outcome is what the steps would do to a state: their writes and totals, or else which one fails.
func (c *trade) outcome(s placeState) (writes placeState, totals []int64, failed int) {
	writes = placeState{}
	add := func(name string, delta int64) int64 {
		total, _ := strconv.ParseInt(string(s.of(name).Value.Data), 10, 64)
		v := counterValue(total + delta)
		v.Expires = s.of(name).Value.Expires
		writes[name], totals = register.Version{Value: v}, append(totals, total+delta)
		return total + delta
	}
	for i, step := range c.steps {
		v, name := s.of(step.Name), step.Name
		if step.Condition == update.IfAbsent && !v.Value.Deleted || step.Condition == update.IfVersion && (v.Value.Deleted || v.Tag != step.Version) {
			return nil, nil, i
		}
		if step.Condition == update.IfStillAbsent && (!v.Value.Deleted || v.Tag.Time > step.Version.Time) {
			return nil, nil, i
		}
		switch step.Action {
		case update.Add:
			if total, b := add(name, step.Delta), step.Bounds; b.Set && (total < b.Min || total > b.Max) {
				return nil, nil, i
			}
		case update.Delete:
			writes[name] = placeState{}.of(name)
		case update.PutNext:
			number := add(name, 1)
			if name = space.EntryName(step.Entries, number); number > step.Keep {
				writes[space.EntryName(step.Entries, number-step.Keep)] = placeState{}.of(name)
			}
			fallthrough
		case update.Put:
			writes[name] = register.Version{Value: register.Value{Data: step.Value.Data, Expires: uint64(step.TTL)}}
		}
	}
	return writes, totals, -1
}

func (c *trade) makes(before placeState, commit update.Commit) bool {
	writes, _, _ := c.outcome(before)
	commit = withoutLogs(commit)
	return len(writes) == len(commit) && !slices.ContainsFunc(commit, func(v update.Object) bool {
		want, has := writes[v.Name]
		return !has || want.Value.Deleted != v.Value.Deleted || !bytes.Equal(want.Value.Data, v.Value.Data) || (want.Value.Expires == 0) != (v.Value.Expires == 0)
	})
}

// credit notes that c made the commit with that index.
func (w *world) credit(c *trade, index int) {
	commit, before := c.place.commits[index], c.place.stateAfter(index)
	switch until := c.req.Attempt.Until; {
	case c.refused, c.flushed && index >= c.flushedAt:
		w.failf("%v was reported as not applied, and made revision %d", c, commit.Revision())
	case c.made != nil && c.made != commit:
		w.failf("%v is applied twice, at revisions %d and %d", c, c.made.Revision(), commit.Revision())
	case commit.by != nil && commit.by != c, index < c.since, !c.makes(before, commit.Commit):
		w.failf("%v is told of revision %d, which is not its own", c, commit.Revision())
	case until != 0 && before.of(c.req.Name).Tag.Time >= until:
		w.failf("%v overwrites %v, which is beyond its tag range", c, before.of(c.req.Name).Tag)
	}
	c.made, commit.by = commit, c
}

func (w *world) checkTrade(c *trade, r node.Reply) {
	o := c.place
	c.succeeded, c.timeHint = r.Status == register.OK, r.Version.Tag.Time
	serversID := c.req.Attempt.Until == 0 && (c.req.Update == nil || c.req.Update.ID.IsZero())
	switch {
	case o.unjudged:
	case !c.succeeded:
		if r.Status == update.Void || serversID && r.Status != register.Unknown {
			w.refuse(c)
		}
	case c.steps != nil:
		w.checkChange(c, r)
	case c.kind == audit || c.kind == auditWhole:
		w.checkSnapshot(c, r)
	case (c.kind == listPlace || c.kind == indexPlace) && c.spansEras: // its steps may lie on both sides of a recovery
	case c.kind == listPlace || c.kind == indexPlace:
		w.checkPlaceListing(c, r)
	case !o.was(c.since, func(s placeState) bool {
		v := s.of(c.req.Name)
		return shows(r.Version, v) || r.Unchanged && v.Tag == c.req.Known && r.Version.Tag == v.Tag
	}):
		w.failf("%v finds %v, which was not the latest at any moment of it", c, r.Version.Tag)
	default:
		w.notePlaceShown(o, c.req.Name, o.upTo(r.Version.Tag.Time))
	}
}

func (w *world) refuse(c *trade) {
	if c.refused = true; c.made != nil {
		w.failf("%v is reported as not applied, and made revision %d", c, c.made.Revision())
	}
}

func (w *world) checkChange(c *trade, r node.Reply) {
	o, receipt := c.place, update.Receipt{Found: r.Version.Value}
	isTransaction := c.req.Update != nil && c.req.Update.Action == update.Transact
	if isTransaction {
		receipt = update.ReceiptOf(r.Verdict, r.Version.Value)
	} else if total, err := strconv.ParseInt(string(r.Version.Value.Data), 10, 64); err == nil {
		receipt.Totals = []int64{total}
	}
	if r.Verdict != update.Applied {
		fails := func(s placeState) bool {
			_, _, failed := c.outcome(s)
			if c.steps[receipt.Failed].Condition == update.IfStillAbsent && r.Version.Tag.IsZero() {
				failed = receipt.Failed // a collection may have dropped the proof
			}
			return failed == receipt.Failed && shows(register.Version{Tag: r.Version.Tag, Value: receipt.Found}, s.of(c.steps[failed].Name))
		}
		if !o.was(c.since, fails) && !(c.spansEras && r.Version.Tag.Time <= o.inherited && slices.ContainsFunc(o.lastProposed, fails)) {
			w.failf("%v fails step %d at %v, as it would at no moment of it", c, receipt.Failed, r.Version.Tag)
		}
		w.markIf(c.steps[receipt.Failed].Bounds.Set, "an add is outside its bounds")
		w.markIf(receipt.Failed > 0, "a transaction fails its second condition")
		w.refuse(c)
		return
	}
	if r.Version.Tag.Time <= o.inherited && (c.made == nil || c.made.Commit[0].Tag == r.Version.Tag) {
		return
	}
	index := o.upTo(r.Version.Tag.Time) - 1
	if index < 0 || o.commits[index].Commit[0].Tag != r.Version.Tag {
		w.failf("%v is acknowledged at %v, which is not chosen", c, r.Version.Tag)
	}
	w.credit(c, index)
	for _, v := range o.commits[index].Commit {
		w.noteAcknowledged(v.Name, acknowledgement{o.shard, v.Tag, func(d *disk) register.Tag { return o.tagOn(d, v.Name) }})
	}
	if _, totals, _ := c.outcome(o.stateAfter(index)); !o.hasTotals(index, totals, receipt.Totals) {
		w.failf("%v is told the totals %v, not %v", c, receipt.Totals, totals)
	}
}

// checkSnapshot requires the very state that the snapshot's cursor names.
func (w *world) checkSnapshot(c *trade, r node.Reply) {
	o, got := c.place, placeState{}
	for _, v := range r.Objects() {
		got[v.Name] = v.Version
	}
	at := o.upTo(r.Cursor.Next)
	want := maps.Clone(o.stateAfter(at))
	maps.DeleteFunc(want, func(name string, _ register.Version) bool {
		return c.kind == audit && !slices.Contains(c.names, name) || c.kind == auditWhole && !strings.HasPrefix(name, c.req.Name)
	})
	for _, name := range slices.Sorted(maps.Keys(want)) {
		w.notePlaceShown(o, name, at)
	}
	maps.DeleteFunc(want, func(_ string, v register.Version) bool { return v.Value.Deleted })
	switch o.passed = max(o.passed, r.Cursor.Next); {
	case o.balance(got) != o.balance(o.first): // which is zero, unless an operator has let a torn place go on
		w.failf("%v finds that the accounts add up to %d", c, o.balance(got))
	case at < c.since:
		w.failf("%v misses revision %d, which was chosen before it began", c, o.commits[at].Revision())
	case !maps.EqualFunc(got, want, sameVersion):
		w.failf("%v finds %v, and the state at revision %d is %v", c, got, r.Cursor.Next, want)
	case c.kind == auditWhole && o.followers < 2:
		o.followers++
		w.after(0, func() { w.followPlace(o, c.req.Name, r.Cursor) })
	}
}

func (o *place) balance(s placeState) (sum int64) {
	for _, name := range o.accounts {
		amount, _ := strconv.ParseInt(string(s.of(name).Value.Data), 10, 64)
		sum += amount
	}
	return sum
}

// checkPlaceListing judges each name by itself. An index must have nothing older than what was chosen before it began.
func (w *world) checkPlaceListing(c *trade, r node.Reply) {
	o := c.place
	for _, name := range slices.Sorted(maps.Keys(o.stateAfter(len(o.commits)))) {
		i := slices.IndexFunc(r.Entries, func(e register.Entry) bool { return e.Name == name })
		then := o.stateAfter(c.since).of(name)
		switch {
		case !strings.HasPrefix(name, c.req.Name):
		case r.More && (c.kind == listPlace && name > r.Names[len(r.Names)-1] || c.kind == indexPlace && name > r.Entries[len(r.Entries)-1].Name):
		case c.kind == listPlace && !o.was(c.since, func(s placeState) bool { return s.of(name).Value.Deleted != slices.Contains(r.Names, name) }):
			w.failf("%v is wrong about %q at every moment of it", c, name)
		case c.kind == indexPlace && (i < 0 && !o.was(c.since, func(s placeState) bool { return s.of(name).Value.Deleted }) || i >= 0 && !r.Entries[i].Deleted && r.Entries[i].Tag.Less(then.Tag)):
			w.failf("%v misses %q at %v, which was chosen before it began", c, name, then.Tag)
		}
	}
}

// checkReplay requires exactly the commits between the two cursors. A reply with none must not be behind.
func (w *world) checkReplay(o *place, prefix string, since int, from feed.Cursor, r node.Reply) {
	if o.unjudged {
		return
	}
	var want []update.Commit
	for _, c := range o.commits[o.upTo(from.Next):o.upTo(r.Cursor.Next)] {
		if part := slices.DeleteFunc(slices.Clone(c.Commit), func(v update.Object) bool { return !strings.HasPrefix(v.Name, prefix) }); len(part) > 0 {
			want = append(want, part)
		}
	}
	if !slices.EqualFunc(r.Commits(), want, sameCommit) || len(want) == 0 && o.upTo(r.Cursor.Next) < since {
		w.failf("a follower of %q is sent %v from revision %d to %d, and not %v", prefix, r.Commits(), from.Next, r.Cursor.Next, want)
	}
	o.passed = max(o.passed, r.Cursor.Next)
	for _, v := range slices.Concat(want...) {
		w.notePlaceShown(o, v.Name, o.upTo(v.Tag.Time))
	}
	w.markIf(len(want) > 0, "a follower is sent a commit")
}
