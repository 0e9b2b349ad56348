package clock

import (
	"encoding/binary"
	"math"
	"slices"
	"sort"
	"time"

	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/plant"
)

// Voters says whose clocks count. A quorum is a majority of the members of most shards. It
// outlives a region of any size, which a majority of the servers does not. It may be one region, so see sites.go too.
//
// Nil is for a server without shards, as in tests. Then all that are heard count, if they are at least two.
type Voters struct {
	self    quorum.ServerID
	members quorum.Set // in order
	views   []weightedView
	epochs  quorum.Epoch // the sum over all shards, which every change of view raises
	all     *Voters      // see everySpace; nil if there is only one
	sites   Sites
}

// weightedView stands for all the shards that have the same members.
type weightedView struct {
	quorum.View
	byRank quorum.View // the same, with each member's index in Voters.members for its id
	shards int
	heirs  bool // a recovery has left too few members for one wrong clock to be a minority
}

// NewVoters takes the views of the default space's shards, or none if there is no cluster yet, and then those of other spaces. The result never changes.
func NewVoters(self quorum.ServerID, views []quorum.View, others ...quorum.View) *Voters {
	v, index := &Voters{self: self}, map[string]int{}
	if len(others) > 0 {
		v.all = NewVoters(self, slices.Concat(views, others))
	}
	var key []byte
	for _, view := range views {
		key = appendMembers(key[:0], view)
		at, seen := index[string(key)]
		if !seen {
			at, index[string(key)] = len(v.views), len(v.views)
			v.views, v.members = append(v.views, weightedView{View: view}), append(append(v.members, view.Current.Members...), view.Next.Members...)
		}
		same := &v.views[at]
		same.shards++
		same.heirs = same.heirs || len(view.Current.Members) < 3 && view.Current.Number >= quorum.RecoveryLeap
		v.epochs += view.Epoch()
	}
	slices.Sort(v.members)
	v.members = slices.Clone(slices.Compact(v.members))
	for i := range v.views {
		w := &v.views[i]
		w.byRank = w.View
		w.byRank.Current.Members, w.byRank.Next.Members = v.ranks(w.Current.Members), v.ranks(w.Next.Members)
	}
	return v
}

func appendMembers(key []byte, view quorum.View) []byte {
	key = append(key, byte(len(view.Current.Members)))
	for _, members := range [...][]quorum.ServerID{view.Current.Members, view.Next.Members} {
		for _, id := range members {
			key = binary.BigEndian.AppendUint64(key, uint64(id))
		}
	}
	return key
}

func (v *Voters) ranks(members []quorum.ServerID) []quorum.ServerID {
	ranks := slices.Clone(members)
	for i, id := range members {
		rank, _ := slices.BinarySearch(v.members, id)
		ranks[i] = quorum.ServerID(rank)
	}
	return ranks
}

// everySpace has the shards of all spaces. Only the default one proposes a time, since one region may be a majority of any other.
// But the majority of any shard can date objects by itself. So whatever asks which times have been used, or may be in use, counts these.
func (v *Voters) everySpace() *Voters {
	if v == nil || v.all == nil {
		return v
	}
	return v.all
}

func (v *Voters) selfID() quorum.ServerID {
	if v == nil {
		return math.MaxUint64
	}
	return v.self
}

func (v *Voters) isFirst() bool { return v == nil || len(v.members) > 0 && v.members[0] == v.self }

// seats is true of all while there are no shards.
func (v *Voters) seats(id quorum.ServerID) bool {
	if v == nil || len(v.members) == 0 {
		return true
	}
	_, seated := slices.BinarySearch(v.members, id)
	return seated
}

func (v *Voters) epochSum() quorum.Epoch {
	if v == nil {
		return 0
	}
	return v.epochs
}

// count says of how many shards a majority of the members has a clock that says yes, and of how many not.
func (v *Voters) count(cs clocks, yes func(interval) bool) (with, without int) {
	if v == nil || plant.Bug == "whichever clocks are heard are a quorum" {
		ayes := 0
		for _, i := range cs {
			if yes(i) {
				ayes++
			}
		}
		if 2*ayes > len(cs) && len(cs) > 1 {
			return 1, 0
		}
		return 0, 1
	}
	ayes := make([]bool, len(v.members))
	for id, i := range cs {
		if rank, seated := slices.BinarySearch(v.members, id); seated {
			ayes[rank] = yes(i)
		}
	}
	for i := range v.views {
		if view := &v.views[i]; view.byRank.Quorum(func(rank quorum.ServerID) bool { return ayes[rank] }) {
			with += view.shards
		} else {
			without += view.shards
		}
	}
	return with, without
}

func (v *Voters) quorum(cs clocks, yes func(interval) bool) bool {
	with, without := v.count(cs, yes)
	return with > without || plant.Bug == "a lone clock is a quorum" && len(cs) > 0 || plant.Bug == "a majority of one shard is a quorum" && with > 0
}

// needsHeirs reports whether these clocks are a quorum only because a recovery has left some shards very few members.
func (v *Voters) needsHeirs(cs clocks, yes func(interval) bool) bool {
	if v == nil {
		return false
	}
	with, without := v.count(cs, yes)
	recovered := Voters{members: v.members, views: slices.DeleteFunc(slices.Clone(v.views), func(w weightedView) bool { return !w.heirs })}
	ofHeirs, _ := recovered.count(cs, yes)
	return with-ofHeirs <= without+ofHeirs && with > without
}

func (v *Voters) anyMajority(cs clocks, yes func(interval) bool) bool {
	with, _ := v.count(cs, yes)
	return with > 0
}

// ableWithout lists the members that are neither present nor stopped, of every space's shards in which those are a majority.
// In a handover either configuration will do, since they may not have heard that it began, or have seen it end.
func (v *Voters) ableWithout(present clocks, stopped quorum.Set) (able quorum.Set) {
	if v == nil {
		return nil
	}
	missing := func(id quorum.ServerID) bool { _, is := present[id]; return !is && !stopped.Has(id) }
	views := v.everySpace().views
	if plant.Bug == "a word overlooks a running home" {
		views = v.views
	}
	for _, view := range views {
		if !view.Current.Majority(missing) && !view.Newest().Majority(missing) || plant.Bug == "an operator needn't say that a shard's majority is stopped" {
			continue
		}
		for _, id := range view.Members() {
			if missing(id) {
				able.Add(id)
			}
		}
	}
	slices.Sort(able)
	return able
}

// vote returns the latest time that a quorum of the wall clocks have passed, or zero, and whether a quorum agree with it.
func (v *Voters) vote(walls clocks) (passed time.Duration, agree bool) {
	var times []time.Duration
	for _, w := range walls {
		times = append(times, w.from)
	}
	slices.Sort(times)
	n := sort.Search(len(times), func(i int) bool {
		return !v.quorum(walls, func(w interval) bool { return w.from >= times[i] })
	})
	if n == 0 {
		return 0, false
	}
	passed = times[n-1]
	return passed, v.quorum(walls, func(w interval) bool { return w.from >= passed-Tolerance && w.to <= passed+Tolerance })
}

// allIn reports whether every member is heard.
func (v *Voters) allIn(walls clocks) bool {
	if v == nil {
		return len(walls) > 1
	}
	return len(v.members) > 0 && !slices.ContainsFunc(v.members, func(id quorum.ServerID) bool { _, heard := walls[id]; return !heard })
}
