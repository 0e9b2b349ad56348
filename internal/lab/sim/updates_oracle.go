package sim

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"time"

	"github.com/theseus-mem/theseus/internal/core/node"
	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/core/update"
)

// counter is an object that gets updates. The oracle collects its versions from disks
// and replies alone, and checks that they make one sequence that the calls explain.
type counter struct {
	name       string
	shard      quorum.Shard
	quietUntil time.Duration

	told      register.Tag // the newest that any client has been told of
	toldAt    time.Duration
	versions  map[register.Tag]*counterVersion
	collected register.Tag // the newest tombstone that any copy has dropped

	recordDamaged bool // one of its proposals has been, on some disk
	recovered     bool // its shard has been
	restored      bool // a restore has raised its shard's floor
}

// counterVersion is one version of a counter.
type counterVersion struct {
	deleted bool
	total   int64
	expires uint64
	stored  bool         // it has been on a disk, so expires is known
	told    bool         // a client has seen it
	by      *counterCall // the update that made it, if that is known

	inherited, givenUp bool // it is from before a recovery, and no heir had it
	// knownTo counts the calls that had begun by that recovery, if an heir had the result of later updates of this version, or of a later write. Those may still find it.
	knownTo int
}

func (w *world) sight(o *counter, v register.Version) *counterVersion {
	total, err := strconv.ParseInt(string(v.Value.Data), 10, 64)
	if err != nil && !v.Value.Deleted {
		w.failf("%s has the value %q at %v", o.name, v.Value.Data, v.Tag)
	}
	s := o.versions[v.Tag]
	if s == nil {
		s = &counterVersion{deleted: v.Value.Deleted, total: total}
		o.versions[v.Tag] = s
	}
	if s.deleted != v.Value.Deleted || s.total != total {
		w.failf("%s has two values under %v: %d and %d", o.name, v.Tag, s.total, total)
	}
	return s
}

// leadsTo reports whether a version is kept, or an unbroken run of updates has made one of it that is.
func (o *counter) leadsTo(tag register.Tag, kept func(register.Tag) bool) bool {
	for ; o.versions[tag] != nil; tag.RMW++ {
		if kept(tag) {
			return true
		}
	}
	return false
}

// overwritten reports whether a plain write that is kept has come after a version.
func (o *counter) overwritten(tag register.Tag, kept func(register.Tag) bool) bool {
	for later := range o.versions {
		if plainOf(tag).Less(plainOf(later)) && kept(later) {
			return true
		}
	}
	return false
}

// attribute notes that c made a version. That must be the only one that it made.
func (w *world) attribute(c *counterCall, tag register.Tag, s *counterVersion) {
	switch {
	case c.refused:
		w.failf("%v was reported as not applied, and made %v", c, tag)
	case !c.tag.IsZero() && c.tag != tag:
		w.failf("%v is applied twice, at %v and %v", c, c.tag, tag)
	case s.by != nil && s.by != c:
		w.failf("%v and %v both made %v", c, s.by, tag)
	}
	c.tag, s.by = tag, c
}

// checkCounterReply checks one answer against what clients knew when the call began.
func (w *world) checkCounterReply(c *counterCall, r node.Reply) {
	o, v := c.counter, r.Version
	if c.succeeded = r.Status == register.OK; !c.succeeded {
		w.markIf(r.Status == update.OutOfWindow, "update out of its window")
		if c.timeHint = v.Tag.Time; c.req.Update != nil && c.timeHint > w.latestTime+100_000 { // a client may be 50 ms early
			w.failf("%v is told to date itself %d, in the future, which would lock out every update that is dated now", c, c.timeHint)
		}
		if u := c.req.Update; r.Status == update.Void || u != nil && u.ID.IsZero() && r.Status != register.Unknown {
			c.refused = true // no other attempt can be applied
			if !c.tag.IsZero() {
				w.failf("%v is reported as not applied, and made %v", c, c.tag)
			}
		}
		return
	}
	if c.req.Op == node.Read {
		w.noteCounterShown(o, v)
	} else {
		w.noteAcknowledged(o.name, acknowledgement{o.shard, v.Tag.Max(c.told), o.tagOn})
	}
	if v.Tag.IsZero() && c.req.Op == node.Write {
		w.checkCounterOverwritten(c)
		return
	}
	if v.Tag.IsZero() {
		v.Value.Deleted = true
		if o.collected.Less(c.told) {
			w.failf("%v finds no record, though a client was told of %v", c, c.told)
		}
	} else if v.Tag.Less(c.told) {
		w.failf("%v ends at %v, though it began after a client was told of %v", c, v.Tag, c.told)
	}
	u := c.req.Update
	if c.req.Op == node.Read || r.Verdict != update.Applied && u != nil {
		w.checkNotOverdue(c, v)
	}
	switch {
	case c.req.Op == node.Write:
		v.Value = c.req.Value
	case u == nil:
	case r.Verdict != update.Applied:
		holds := u.Condition == update.Always || u.Condition == update.IfAbsent && v.Value.Deleted ||
			u.Condition == update.IfVersion && u.Version == v.Tag && !v.Value.Deleted
		if holds || !c.tag.IsZero() {
			w.failf("%v fails its condition at %v, having been applied at %v", c, v.Tag, c.tag)
		}
		w.mark("condition failed")
		c.refused = true
	default:
		if u.Action != update.Add {
			v.Value = register.Value{Data: u.Value.Data, Deleted: u.Action == update.Delete}
			if v.Value.Deleted {
				v.Value.Data = nil
			}
		}
		w.markIf(!c.tag.IsZero(), "an update is answered from its record")
		w.attribute(c, v.Tag, w.sight(o, v))
	}
	if !v.Tag.IsZero() {
		s := w.sight(o, v)
		if s.told = true; s.givenUp && v.Tag.RMW > 0 && c.number >= s.knownTo {
			w.failf("%v finds %v, which a recovery has given up", c, v.Tag)
		}
		if o.told.Less(v.Tag) {
			o.told, o.toldAt = v.Tag, w.now
		}
	}
}

func (w *world) checkCounters() {
	for _, o := range w.counters {
		w.checkCounter(o)
	}
}

// checkCounter requires each version that an update made to follow from the one before it.
func (w *world) checkCounter(o *counter) {
	var last *counterVersion // the highest so far that a client has seen, or that is a tombstone
	var lastTag register.Tag
	gaps, written := uint64(0), map[int64]register.Tag{}
	for _, tag := range slices.SortedFunc(maps.Keys(o.versions), register.Tag.Compare) {
		s, before := o.versions[tag], tag
		if before.RMW--; tag.RMW > 0 && !s.inherited && o.leapt(before) {
			before = w.baseOfLeap(o, tag, s)
		}
		if tag.RMW > 0 && !s.inherited {
			base := o.versions[before]
			if before == (register.Tag{Time: tag.Time}) { // it was made from no record
				if base = (&counterVersion{deleted: true}); last != nil && !last.deleted {
					w.failf("%s is created at %v, though it existed at %v", o.name, tag, lastTag)
				}
				w.markIf(!o.collected.IsZero(), "created after its tombstone was collected")
			}
			w.checkStep(o, before, base, tag, s)
			if base == nil && !o.createdOnMovedTombstone(before, s, last) {
				gaps++
			}
		}
		if plain := o.versions[plainOf(tag)]; plain != nil && !plain.deleted && (s.told || tag.RMW > 0 && !s.inherited) {
			if first, seen := written[plain.total]; seen && first != plainOf(tag) {
				w.failf("a plain write of %s takes effect at %v, and again at %v", o.name, first, tag)
			}
			written[plain.total] = plainOf(tag)
		}
		if s.told || s.deleted && !s.givenUp {
			last, lastTag = s, tag
		}
	}
	for _, c := range w.updates {
		if c.counter == o && c.req.Update != nil && c.tag.IsZero() && !c.refused && gaps > 0 {
			gaps--
		}
	}
	if gaps > 0 && w.weights[putWithTTL] == 0 {
		w.failf("%s has %d more versions than its updates can explain", o.name, gaps)
	}
}

// createdOnMovedTombstone reports whether a create's base is a tombstone that a restore has moved up (update/redate.go).
// No client asks for that version, and no disk has it if one proposal makes both.
func (o *counter) createdOnMovedTombstone(base register.Tag, s, last *counterVersion) bool {
	return o.restored && base == register.Tag{Time: base.Time, RMW: 1} && last != nil && last.deleted && s.by != nil && s.by.op == putIfAbsent
}

// leapt reports whether the version after this tag has leapt over those of a lost proposal, or of an earlier era.
func (o *counter) leapt(before register.Tag) bool {
	return (o.recordDamaged || o.recovered) && before.RMW != 0 && before.RMW%update.LossLeap == 0
}

// baseOfLeap is the highest version that may explain such a version. The leap may pass over none that a client has seen.
func (w *world) baseOfLeap(o *counter, tag register.Tag, s *counterVersion) register.Tag {
	w.markIf(o.recordDamaged, "lost proposal written off")
	for _, t := range slices.Backward(slices.SortedFunc(maps.Keys(o.versions), register.Tag.Compare)) {
		base := o.versions[t]
		explains := func(c *counterCall) bool {
			switch {
			case c.counter != o || s.by != nil && s.by != c || c.refused || !c.tag.IsZero() && c.tag != tag:
				return false
			case c.op == addTo:
				return !s.deleted && s.total == base.total+c.amount()
			case c.op == deleteIfVersion:
				return s.deleted && c.req.Update.Version == t
			}
			return s.total == c.amount() && (c.op == putIfAbsent && base.deleted || c.op == putIfVersion && c.req.Update.Version == t)
		}
		expired := s.deleted && s.by == nil && base.expires != 0
		if plainOf(t) == plainOf(tag) && t.Less(tag) && !base.givenUp && (base.told || expired || slices.ContainsFunc(w.updates, explains)) {
			return t
		}
	}
	return plainOf(tag)
}

// plainOf is the tag of the plain write that a version descends from.
func plainOf(t register.Tag) register.Tag {
	t.RMW = 0
	return t
}

// checkStep checks the version at tag against its base, which may be unknown.
func (w *world) checkStep(o *counter, baseTag register.Tag, base *counterVersion, tag register.Tag, s *counterVersion) {
	made := func(c *counterCall) bool {
		if c.counter != o || c.req.Update == nil || s.deleted {
			return false
		}
		if c.op == addTo {
			return base != nil && s.total == base.total+c.amount()
		}
		return c.op != deleteIfVersion && s.total == c.amount()
	}
	if i := slices.IndexFunc(w.updates, made); i >= 0 {
		w.attribute(w.updates[i], tag, s)
	} else if base != nil && !s.deleted {
		w.failf("no update takes %s from %d to %d at %v", o.name, base.total, s.total, tag)
	}
	c := s.by
	if c == nil {
		asked := slices.ContainsFunc(w.updates, func(c *counterCall) bool { return c.op == deleteIfVersion && c.req.Update.Version == baseTag })
		if s.deleted && !asked && base != nil && base.stored && base.expires == 0 {
			w.failf("%s is deleted at %v, though nobody asked and it had no expiry", o.name, tag)
		}
		w.markIf(s.deleted && !asked, "expired")
		return
	}
	switch u := c.req.Update; {
	case baseTag.Less(c.told):
		w.failf("%v is applied to %v, though it began after a client was told of %v", c, baseTag, c.told)
	case u.Condition == update.IfVersion && (u.Version != baseTag || base != nil && base.deleted),
		u.Condition == update.IfAbsent && base != nil && !base.deleted:
		w.failf("%v is applied to %v, which fails its condition", c, baseTag)
	}
}

// overdueExpiry names an object that should have expired long ago, by any server's clock.
// Proposals and pages of outcomes expire too, so this also shows that they don't pile up.
func (w *world) overdueExpiry() string {
	for _, p := range w.running() {
		for _, name := range slices.Sorted(maps.Keys(p.disk.others)) {
			v := p.disk.others[name].Value
			if register.Internal(name) && !v.Deleted && !v.Damaged && v.Expires == 0 {
				w.failf("%v would keep %q for ever", p, name)
			}
			if register.Internal(name) && w.mix.Walls >= setRight && w.latestTime > p.Time()+uint64(time.Minute.Microseconds()) {
				continue // the lead has been lost, so the record's ballot is in the future until the clock has caught up
			}
			if v.Expires != 0 && v.Expires+uint64((2*w.mix.Skew).Microseconds()) < p.Time() {
				return fmt.Sprintf("%q has not expired", name)
			}
		}
	}
	return ""
}
