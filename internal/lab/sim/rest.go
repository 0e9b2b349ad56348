package sim

import (
	"bytes"
	"fmt"
	"path"
	"reflect"
	"slices"
	"strings"
	"time"

	"github.com/theseus-mem/theseus/internal/core/node"
	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/register"
)

// unsettled says what keeps the cluster from having each shard on just its
// members, all alive, with equal copies.
func (w *world) unsettled() string {
	for _, o := range w.objects {
		c := w.chains[o.shard].installed
		for _, m := range w.machines {
			have, want := m.disk.objects[o.index].Tag, register.Tag{}
			if c.Has(m.id) {
				have, want = o.tagOn(m.disk), o.tagOn(w.disks[c.Members[0]])
			}
			if have != want {
				return fmt.Sprintf("%v has %s at %v, not %v", m, o.name, have, want)
			}
		}
	}
	for _, p := range w.running() {
		due := 0
		for _, t := range w.chains {
			if t.installed.Has(p.id) {
				due++
			}
		}
		if held, _ := p.node.Status().Holding(); held != due || p.draining {
			return fmt.Sprintf("%v holds %d shards and is a member of %d; draining=%v", p, held, due, p.draining)
		}
	}
	if h := w.running()[0].node.Status().Health(); !h.Settled() {
		return fmt.Sprintf("the cluster's health is %+v", h)
	}
	return w.unfinishedHandover()
}

// gcLingers is how long a round of tombstone GC keeps a timer.
const gcLingers = 11 * time.Second

// slowCopies is the highest CopyRate that counts as a few bytes a second.
const slowCopies = 800

// slowedByLimits reports whether what is left over is work that may take minutes in this
// seed, which copies a few bytes a second or compares a few names to a page.
func (w *world) slowedByLimits(left string) bool {
	return w.mix.CopyRate <= slowCopies && strings.Contains(left, "background.queue.slices") ||
		w.mix.Limits.ListingPage <= 6 && strings.Contains(left, "reconfig.tombstoneGC.pages")
}

// awaitQuiet requires the servers to go quiet: no message about a shard since the last look, and
// nothing left over in their memory. Tombstone GC begins at a time of its own, so a round that
// falls at the deadline may finish. Another may follow only if that one has dropped a tombstone,
// and there may be no more of them than there were tombstones.
func (w *world) awaitQuiet() {
	end, messages, dropped, rounds := w.now+handoverLimit, -1, -1, 0
	for first := end; ; w.runFor(w.grain) {
		what := "idle shards still send messages"
		if messages == w.shardMessages {
			what = w.leftOver()
		}
		switch messages = w.shardMessages; {
		case what == "":
			return
		case w.now < end:
		case w.now < w.gcAt+gcLingers && dropped < w.tombstonesDropped && (dropped < 0 || rounds > 0):
			if rounds--; dropped < 0 {
				rounds = w.tombstones()
			}
			end, dropped = w.now+gcLingers, w.tombstonesDropped
		case end == first && w.slowedByLimits(w.leftOver()):
			end += 2 * handoverLimit
		default:
			w.failf("no progress: after %v, %s", handoverLimit, what)
		}
	}
}

func (w *world) tombstones() (count int) {
	for _, m := range w.machines {
		versions := slices.Clone(m.disk.objects[:])
		for _, o := range m.disk.others {
			versions = append(versions, o.Version)
		}
		count += len(slices.DeleteFunc(versions, func(v register.Version) bool { return !v.Value.Deleted }))
	}
	return count
}

// leftOver names an idle server that holds more than it has reason to. It remembers a little of
// each server and of each shard's members, and a little of each object on its disk.
func (w *world) leftOver() string {
	limit := 14 + 5*len(w.disks) + w.mix.allShards()*(10+5*len(w.disks))
	limit += len(w.disks) + 3*w.mix.allShards() // the shard table counts each server's seats, and has three lists of shards
	for _, p := range w.running() {
		f := footprintOf(p.node)
		objects, rest := 0, 0
		for table, items := range f.items {
			if slices.Contains([]string{"names", "register", "update", "expiry", "feed"}, path.Base(table.in.PkgPath())) {
				objects += items
			} else {
				rest += items
			}
		}
		if f.callbacks > 1 || rest > limit+p.catalogueItems()+p.placedItems() || objects > w.objectItems(p.disk) {
			return fmt.Sprintf("idle %v holds %d callbacks beside its ticker, %d items for objects and %d others: %v", p, f.callbacks-1, objects, rest, f.items)
		}
	}
	return ""
}

// placedItems is what an idle node holds for the regions that it has saved: each region, and each server and its machine once.
func (p *process) placedItems() int {
	var servers quorum.Set
	for _, in := range p.disk.clusterConfig.Placed {
		for _, id := range in.Servers {
			servers.Add(id)
		}
	}
	return len(p.disk.clusterConfig.Placed) + 2*len(servers)
}

// objectItems is what an idle node may hold for the objects on its disk: for each, its entries in
// the index and the schedule of expiries, its cached value, and its name. The index also keeps
// the names of removed objects until they take up as much room as the rest, and may have a sorted copy.
func (w *world) objectItems(d *disk) (items int) {
	items = 6 + 2*len(w.objects) // the cache's queue has a few that have gone
	for _, o := range w.objects {
		if v := d.objects[o.index]; !v.Tag.IsZero() {
			items += 3 + len(bytes.TrimLeft(v.Value.Data, padding)) + 3*len(o.name)
		}
	}
	for name, o := range d.others {
		items += 5 + len(o.Value.Data) + 3*len(name)
	}
	return items
}

// footprint counts what a node holds on to. Reflection lets it find a leak in a
// table that hasn't been written yet.
type footprint struct {
	visited   map[uintptr]bool
	callbacks int
	items     map[table]int
}

// table is a field of a struct, in all the values of that type.
type table struct {
	in    reflect.Type
	field int
}

func (t table) String() string { return t.in.String() + "." + t.in.Field(t.field).Name }

func footprintOf(n *node.Node) *footprint {
	f := &footprint{visited: map[uintptr]bool{}, items: map[table]int{}}
	f.add(table{}, reflect.ValueOf(n))
	return f
}

var serverIDType = reflect.TypeFor[quorum.ServerID]()

func (f *footprint) add(t table, v reflect.Value) {
	switch kind := v.Kind(); {
	case kind == reflect.Func && !v.IsNil():
		f.callbacks++
	case kind == reflect.Pointer && !v.IsNil() && !f.visited[v.Pointer()]:
		f.visited[v.Pointer()] = true
		f.add(t, v.Elem())
	case kind == reflect.Struct:
		for i := range v.NumField() {
			f.add(table{v.Type(), i}, v.Field(i))
		}
	case kind == reflect.Array && v.Type().Elem().Kind() != reflect.Uint8:
		for i := range v.Len() {
			f.add(t, v.Index(i))
		}
	case kind != reflect.Slice && kind != reflect.Map || v.Len() == 0:
	case kind == reflect.Map:
		f.items[t] += v.Len()
		for it := v.MapRange(); it.Next(); {
			f.add(t, it.Value())
		}
	case v.Type().Elem().Kind() == reflect.Uint8:
		f.items[t] += len(bytes.TrimLeft(v.Bytes(), padding))
	default:
		f.items[t] += v.Len()
		for i := 0; i < v.Len() && v.Type().Elem() != serverIDType; i++ {
			f.add(t, v.Index(i))
		}
	}
}
