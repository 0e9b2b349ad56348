package sim

import (
	"bytes"
	"slices"
	"strings"

	"github.com/theseus-mem/theseus/internal/core/node"
	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/lab/history"
)

// checkVersion requires, of every disk and read, that a tag has only one value and a
// write only one tag, apart from those that a retry has made unreadable.
func (w *world) checkVersion(p *process, o *object, v register.Version) {
	if first, ok := o.stored[v.Tag]; ok && !sameValue(first, v.Value) {
		w.failf("%v has a second value of %s under %v", p, o.name, v.Tag)
	}
	o.stored[v.Tag] = v.Value
	w.checkVersionGiven(o, v.Tag)
	if v.Value.Deleted {
		return
	}
	n := numberOf(v.Value)
	if n == history.Corrupt || w.calls[n].object != o {
		w.failf("%v has a value of %s that nobody wrote", p, o.name)
	}
	c := w.calls[n]
	if c.isVoid(v.Tag) || slices.Contains(c.givenUp, v.Tag) {
		return // checkRevealed requires that nobody reads it
	}
	if !c.tag.IsZero() && c.tag != v.Tag {
		w.checkSuperseded(c, c.tag, v.Tag)
	}
	if c.tag.Less(v.Tag) {
		c.tag = v.Tag
	}
	w.checkRefusal(c)
}

// checkVersionGiven requires that the version in a write's acknowledgement belongs to
// no other value and no other write. Otherwise a conditional read would tell the
// writer that another's value is its own, unchanged.
func (w *world) checkVersionGiven(o *object, tag register.Tag) {
	for _, c := range o.acked[tag] {
		if v, ok := o.stored[tag]; ok && !sameValue(v, c.req.Value) {
			w.failf("%v is given version %v, which is another value's", c, tag)
		}
	}
	if acked := o.acked[tag]; len(acked) > 1 {
		w.failf("%v and %v are both given version %v", acked[0], acked[1], tag)
	}
}

func sameValue(a, b register.Value) bool {
	return a.Deleted == b.Deleted && bytes.Equal(a.Data, b.Data)
}

func (w *world) checkRefusal(c *call) {
	if c.status == register.Unavailable && !c.tag.IsZero() {
		w.failf("%v was refused as unavailable, and is stored", c)
	}
}

// checkReply checks atomicity by the tags, which shows a fault at once. The
// history shows it only if some read happens to land on it.
func (w *world) checkReply(c *call, r node.Reply) {
	o, tag := c.object, r.Version.Tag
	absent := tag.IsZero() && !c.kind.writes()
	if absent {
		tag = o.collected
	}
	if r.Status == register.OK && c.kind.writes() {
		w.noteAcknowledged(o.name, acknowledgement{o.shard, tag.Max(c.told[o.index]), o.tagOn})
	}
	switch before := c.told[o.index]; {
	case r.Status == register.Moved:
		w.failf("%v ends as moved, which means nothing to a client", c)
	case r.Status != register.OK:
		w.mark(statusNames[r.Status])
		w.checkRefusal(c)
		return
	case c.kind == opScan:
		w.checkScan(c, r)
		return
	case c.kind.writes() && tag.IsZero():
		w.checkOverwritten(c)
		return
	case tag.Less(before) || c.kind.writes() && tag == before:
		w.failf("%v ends at %v, though it began after a client was told of %v", c, tag, before)
	case c.kind.writes():
		o.acked[tag] = append(o.acked[tag], c)
		w.checkRevealed(c, tag)
		w.checkVersionGiven(o, tag)
		next := tag
		next.Seq++
		_, stored := o.stored[next]
		w.markIf(stored, "writes merged")
	case !absent:
		w.checkVersion(c.at, o, r.Version) // one that was overwritten at once may be on no disk
		w.noteShown(o, tag)
		o.cached = append(o.cached, r.Version)
		if !r.Version.Value.Deleted {
			w.checkRevealed(w.calls[numberOf(r.Version.Value)], tag)
		}
	}
	if !absent {
		w.checkOneVersion(tag)
	}
	if r.Unchanged {
		w.mark("unchanged")
	}
	if c.at.node.Status().View(o.shard).Joint() {
		w.mark("finished in a joint view")
	}
	if o.told.Less(tag) && !absent {
		o.told = tag
		w.checkDurable(o)
		w.indexFromBehind(c.at, o)
	}
}

// checkScan requires each name to be listed, or left out, on the strength of a
// version no older than what clients knew when the scan began.
func (w *world) checkScan(c *call, r node.Reply) {
	w.mark("scanned")
	if !slices.IsSorted(r.Names) || len(r.Names) > c.req.Limit || r.More && len(r.Names) == 0 {
		w.failf("%v returns a malformed page %q", c, r.Names)
	}
	for _, o := range w.objects {
		listed := slices.Contains(r.Names, o.name)
		inRange := o.shard == c.object.shard && strings.HasPrefix(o.name, c.req.Name) && o.name > c.req.After &&
			(!r.More || o.name <= r.Names[len(r.Names)-1])
		justified := !inRange && !listed
		for tag, v := range o.stored {
			justified = justified || inRange && v.Deleted != listed && !tag.Less(c.told[o.index])
		}
		if !justified {
			w.failf("%v returns %q, which is wrong about %s", c, r.Names, o.name)
		}
		if inRange {
			w.checkListedDurably(c, o, listed)
		}
	}
}

// checkListedDurably requires that what a scan says of a name cannot be taken back
// without a new write: the put or delete behind it must be durable on a majority.
func (w *world) checkListedDurably(c *call, o *object, listed bool) {
	for tag, v := range o.stored {
		holds := func(id quorum.ServerID) bool { return !o.tagOn(w.disks[id]).Less(tag) }
		if v.Deleted != listed && !tag.Less(c.told[o.index]) && w.chains[o.shard].installed.Majority(holds) && w.outlastsAnyRegion(o, tag) {
			return
		}
	}
	if listed {
		w.failf("%v lists %s, on the strength of a put that too few have synced", c, o.name)
	}
	w.failf("%v leaves out %s, on the strength of a tombstone that too few have synced", c, o.name)
}
