package outside

import (
	"cmp"
	"fmt"
	"slices"
	"sort"
	"strings"
	"time"

	"github.com/anishathalye/porcupine"
)

type violation struct{ rule, detail string }

func (v violation) String() string { return v.rule + ": " + v.detail }

func violated(rule string, ops ...op) []violation {
	var detail strings.Builder
	for _, o := range ops[:min(len(ops), 100)] {
		fmt.Fprintf(&detail, "\n\t%v", o)
	}
	return []violation{{rule, detail.String()}}
}

// check returns the first breach of each rule on each object, up to a screenful.
func check(r *record) (found []violation) {
	effective := map[string][]op{}
	for name, all := range r.objects {
		slices.SortFunc(all, func(a, b op) int { return cmp.Compare(a.start, b.start) })
		found = slices.Concat(found, checkSources(all), checkDeadlines(all))
		ops := slices.DeleteFunc(slices.Clone(all), func(o op) bool {
			return o.outcome == refused || o.outcome == unknown && !o.writes()
		})
		effective[name] = ops
		if strings.Contains(name, "/hot/") {
			found = append(found, checkZones(ops)...)
		} else {
			found = append(found, checkBySearch(ops)...)
		}
		found = slices.Concat(found, checkVersions(ops), checkWatches(ops))
	}
	for _, l := range r.listings {
		found = append(found, checkListing(l, effective)...)
	}
	return found[:min(len(found), 10)]
}

// checkSources requires each value that was read to come from a put that had begun and wasn't refused.
func checkSources(ops []op) []violation {
	puts := map[int64]op{}
	for _, o := range ops {
		if o.kind == put {
			puts[o.value] = o
		}
	}
	for _, o := range ops {
		if o.writes() || o.outcome != ok || o.value == absent {
			continue
		}
		if source, written := puts[o.value]; !written || source.start > o.end {
			return violated("invented", o)
		} else if source.outcome == refused {
			return violated("refused but applied", source, o)
		}
	}
	return nil
}

// checkDeadlines finds a call that outlived its deadline by more than a busy machine can explain.
func checkDeadlines(ops []op) []violation {
	if i := slices.IndexFunc(ops, func(o op) bool { return o.overdue() > time.Second }); i >= 0 {
		return violated("outlived its deadline", ops[i])
	}
	return nil
}

// Deletes of unknown outcome are all alike once they have begun. So the search
// loses nothing by landing them in turn, and is spared trying every subset.
type state struct{ value, doubtsLanded int64 }

type doubtfulDelete struct{ turn int64 }

var register = porcupine.Model{
	Init: func() any { return state{value: absent} },
	Step: func(before, input, _ any) (bool, any) {
		s := before.(state)
		if d, is := input.(doubtfulDelete); is {
			return d.turn == s.doubtsLanded, state{absent, s.doubtsLanded + 1}
		}
		o := input.(op)
		return o.writes() || s.value == o.value, state{o.value, s.doubtsLanded}
	},
}

// checkBySearch asks Porcupine, of ops in the order that they began. A put of unknown outcome that nobody read may
// be taken never to have landed, and one that was read had landed by then.
// A put's value stands for one stretch of time. If that meets the read of it that
// ends first and the one that starts last it meets all, so the rest are left out.
func checkBySearch(ops []op) []violation {
	endsFirst, startsLast := map[int64]op{}, map[int64]op{}
	for _, o := range ops {
		if read, seen := endsFirst[o.value]; !o.writes() && (!seen || o.end < read.end) {
			endsFirst[o.value] = o
		}
		if read, seen := startsLast[o.value]; !o.writes() && (!seen || o.start > read.start) {
			startsLast[o.value] = o
		}
	}
	var history []porcupine.Operation
	var doubts int64
	for _, o := range ops {
		if !o.writes() && o.value != absent && o != endsFirst[o.value] && o != startsLast[o.value] {
			continue
		}
		if !o.writes() && o.value == absent && slices.ContainsFunc(ops, func(inner op) bool {
			return !inner.writes() && inner.value == absent && o.start <= inner.start && inner.end < o.end
		}) {
			continue // it can take effect at the same moment as the read that it encloses
		}
		input, end := any(o), o.over()
		if o.kind == del && o.outcome == unknown {
			input = doubtfulDelete{doubts}
			doubts++
		}
		if o.kind == put && o.outcome == unknown {
			read, seen := endsFirst[o.value]
			if !seen {
				continue
			}
			end = max(read.end, o.start)
		}
		history = append(history, porcupine.Operation{Input: input, Call: int64(o.start), Return: int64(end)})
	}
	switch porcupine.CheckOperationsTimeout(register, history, 20*time.Second) {
	case porcupine.Illegal:
		return violated("not atomic", ops...)
	case porcupine.Unknown:
		return violated("too tangled to decide", ops...)
	}
	return nil
}

// checkZones decides histories of any length that have no deletes. A value with
// its put and reads must come before another if any of its ops ended before any
// of the other's began. The history is atomic unless two must precede each other.
func checkZones(ops []op) []violation {
	type zone struct{ endsFirst, startsLast op }
	beginning := op{kind: del, outcome: ok, start: -2, end: -1}
	byValue := map[int64]zone{absent: {beginning, beginning}}
	for _, o := range ops {
		z, known := byValue[o.value]
		if !known || o.over() < z.endsFirst.over() {
			z.endsFirst = o
		}
		if !known || o.start > z.startsLast.start {
			z.startsLast = o
		}
		byValue[o.value] = z
	}
	var zones []zone
	for _, z := range byValue {
		zones = append(zones, z)
	}
	slices.SortFunc(zones, func(a, b zone) int { return cmp.Compare(a.endsFirst.over(), b.endsFirst.over()) })
	longest := make([]zone, len(zones)) // of zones[:i+1], the one with the latest start
	for i, z := range zones {
		before := sort.Search(i, func(j int) bool { return zones[j].endsFirst.over() >= z.startsLast.start })
		if before > 0 {
			if other := longest[before-1]; other.startsLast.start > z.endsFirst.over() {
				return violated("hot object not atomic", other.endsFirst, z.startsLast, z.endsFirst, other.startsLast)
			}
		}
		if longest[i] = z; i > 0 && longest[i-1].startsLast.start > z.startsLast.start {
			longest[i] = longest[i-1]
		}
	}
	return nil
}

// checkVersions requires one version for each write, the same at every frontend, and rising with time.
func checkVersions(ops []op) []violation {
	all := ops
	ops = slices.DeleteFunc(slices.Clone(ops), func(o op) bool { return o.version == "" })
	byVersion, byValue := map[string]op{}, map[int64]op{}
	for _, o := range ops {
		if other, seen := byVersion[o.version]; seen && other.value != o.value {
			return violated("one version, two values", other, o)
		}
		byVersion[o.version] = o
		if o.kind == put || o.value == absent {
			continue
		}
		if other, seen := byValue[o.value]; seen && other.version != o.version {
			return violated("one value, two versions", other, o)
		}
		byValue[o.value] = o
	}
	for _, o := range ops {
		read, seen := byValue[o.value]
		if o.kind != put || !seen || read.version == o.version {
			continue
		}
		// A put that was overwritten before it ended may be given a later version than its readers were.
		if o.version < read.version || !overwrittenEarly(o, all, byValue) {
			return violated("one value, two versions", o, read)
		}
	}
	ended := slices.SortedFunc(slices.Values(ops), func(a, b op) int { return cmp.Compare(a.end, b.end) })
	var highest op
	for _, o := range ops {
		for ; len(ended) > 0 && ended[0].end < o.start; ended = ended[1:] {
			if ended[0].version > highest.version {
				highest = ended[0]
			}
		}
		if o.version < highest.version {
			return violated("version went back", highest, o)
		}
	}
	return nil
}

// overwrittenEarly reports whether another write can have replaced a put before
// it ended, and nobody read the put's value afterwards. A rival stands where its
// readers saw it, whatever it was told itself.
func overwrittenEarly(p op, ops []op, reads map[int64]op) bool {
	rival := func(w op) bool {
		overlaps := w.writes() && w.value != p.value && w.start <= p.end && w.over() >= p.start
		version := cmp.Or(reads[w.value].version, w.version)
		return overlaps && (version == "" || version > p.version)
	}
	late := func(r op) bool { return r.value == p.value && r.start > p.end }
	return slices.ContainsFunc(ops, rival) && !slices.ContainsFunc(ops, late)
}

// checkWatches requires that no event repeats, or is older than what its client has seen.
func checkWatches(ops []op) []violation {
	ops = slices.DeleteFunc(slices.Clone(ops), func(o op) bool { return o.watch == 0 || o.version == "" })
	slices.SortFunc(ops, func(a, b op) int { return cmp.Compare(a.end, b.end) })
	seen, delivered := map[int64]op{}, map[int64]op{}
	for _, o := range ops {
		if o.kind == event {
			if o.version < seen[o.watch].version {
				return violated("watch went back", seen[o.watch], o)
			}
			if o.version == delivered[o.watch].version {
				return violated("watch repeated itself", delivered[o.watch], o)
			}
			delivered[o.watch] = o
		}
		if o.version > seen[o.watch].version {
			seen[o.watch] = o
		}
	}
	return nil
}

func caughtUp(read op, last *op) bool {
	return read.outcome == ok && last != nil && last.value == read.value
}

func checkListing(l listing, objects map[string][]op) []violation {
	wrong := func(rule, name string) []violation {
		during := op{name: name, kind: "list", value: int64(l.names[name]), start: l.start, end: l.end}
		return violated(rule, append([]op{during}, objects[name]...)...)
	}
	for name := range l.names {
		begun := func(o op) bool { return o.kind == put && o.start < l.end }
		if !strings.HasPrefix(name, l.prefix) || !slices.ContainsFunc(objects[name], begun) {
			return wrong("listed but never written", name)
		}
	}
	for name, ops := range objects {
		switch {
		case !strings.HasPrefix(name, l.prefix):
		case l.names[name] != 1 && stands(ops, put, l):
			return wrong("not listed exactly once", name)
		case l.names[name] != 0 && stands(ops, del, l):
			return wrong("listed after its delete", name)
		}
	}
	return nil
}

// stands reports whether a write of this kind ended before the listing, and none
// of the other kind can have followed it before the listing's end.
func stands(ops []op, k kind, l listing) bool {
	began, undone := time.Duration(-1), time.Duration(-1)
	for _, o := range ops {
		if o.kind == k && o.over() < l.start {
			began = max(began, o.start)
		} else if o.writes() && o.kind != k && o.start < l.end {
			undone = max(undone, o.over())
		}
	}
	return began > undone
}
