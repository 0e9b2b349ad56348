package node

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/theseus-mem/theseus/internal/core/catalogue"
	"github.com/theseus-mem/theseus/internal/core/placement"
	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/region"
	"github.com/theseus-mem/theseus/internal/core/space"
	"github.com/theseus-mem/theseus/internal/core/timing"
	"github.com/theseus-mem/theseus/internal/plant"
)

// This file has an operator's changes of the spaces.

// CreateSpace makes a space, unless it exists with the same settings. It calls done once a quorum of each of its shards has
// founded it. If Shards is zero, any number will do. If Number is not, it must be the one that the space gets.
// If it has no Regions, any will do too, and a new space gets those that are suggested.
func (n *Operator) CreateSpace(wanted space.Space, suggested space.Regions, timeout time.Duration, done func(error)) (withdraw func()) {
	defer n.finishEvent()
	wanted.Regions = wanted.Regions.Sorted()
	sp := wanted
	sp.Regions = cmp.Or(sp.Regions, suggested)
	sp.Number, sp.First, sp.Shards = 0, 0, cmp.Or(sp.Shards, space.DefaultShards)
	if err := sp.Check(); err != nil {
		done(refuseSpace(err))
		return func() {}
	}
	return n.cataloguer.change(timeout, func(ch *spaceChange) {
		if has := n.status().Spaces().Named(sp.Name); has != nil && !satisfies(*has, wanted) {
			ch.end(refuseSpace(fmt.Errorf("the space %q exists, with other settings", sp.Name)))
		} else if has != nil { // writing the object again mends it, after a recovery or after damage to its last proposal
			ch.swap(ch.base.Next(), func() { ch.awaitFounders(sp.Name) })
		} else if err := n.members.checkList(wanted.Regions); err != nil {
			ch.end(refuseSpace(err))
		} else {
			ch.create(sp, wanted.Number)
		}
	}, done)
}

func refuseSpace(why error) error { return fmt.Errorf("%w; %w", why, ErrSpaceRefused) }

func satisfies(has, wanted space.Space) bool {
	wanted.Number, wanted.Shards = cmp.Or(wanted.Number, has.Number), cmp.Or(wanted.Shards, has.Shards)
	wanted.First, wanted.Far, wanted.Regions = has.First, has.Far, cmp.Or(wanted.Regions, has.Regions)
	return has == wanted
}

func (ch *spaceChange) create(sp space.Space, number int) {
	hoped := quorum.Set(ch.members.Live())
	for _, id := range ch.members.inState(placement.Waiting) { // as just after init; the poll asks them once they are live
		hoped.Add(id)
	}
	_, err := ch.draft(sp, hoped)
	if err = cmp.Or(roomFor(ch.shards.spaces, sp, number), err); err != nil {
		ch.end(refuseSpace(err))
		return
	}
	var entry catalogue.Entry
	suffice := func(pledged quorum.Set) bool {
		entry, err = ch.draft(sp, pledged)
		return err == nil
	}
	ch.poll(true, suffice, func(quorum.Set) {
		next := ch.base.Next()
		next.Entries = append(next.Entries, entry)
		ch.swap(next, func() { ch.awaitFounders(sp.Name) })
	})
}

func roomFor(t *space.Table, sp space.Space, number int) error {
	switch next := len(t.All()); {
	case next > space.MaxSpaces:
		return fmt.Errorf("a cluster has at most %d spaces besides the default one", space.MaxSpaces)
	case t.Shards()+sp.Shards > space.MaxAllShards:
		return fmt.Errorf("a cluster has at most %d shards in all its spaces, and this one has %d already", space.MaxAllShards, t.Shards())
	case number != 0 && number != next:
		return fmt.Errorf("the space %q would get the number %d, not %d", sp.Name, next, number)
	}
	return nil
}

// draft gives a new space its first members, from among the given servers.
func (ch *spaceChange) draft(sp space.Space, founders quorum.Set) (catalogue.Entry, error) {
	c := ch.members.cluster()
	for i, s := range c.Servers {
		if c.Servers[i].State = placement.Waiting; founders.Has(s.ID) {
			c.Servers[i].State = placement.Live
		}
	}
	numbered := sp
	numbered.Number, numbered.First = len(c.Spaces), len(c.Views)
	layout := placement.FirstMembers(c, numbered)
	if layout == nil {
		return catalogue.Entry{}, fmt.Errorf("%d copies need %d live servers, and there are %d", c.Replicas, c.Replicas, len(founders))
	}
	for _, members := range layout {
		afar := func(id quorum.ServerID) bool { return region.Differ(c.Server(id).Region, c.Server(members[0]).Region) }
		if sp.Survive == space.Region && !slices.ContainsFunc(members, afar) {
			return catalogue.Entry{}, errors.New("to survive a region, a space needs copies in two, and the servers that can take them are in one")
		}
	}
	era := max(ch.shard().View().Newest().Number/quorum.RecoveryLeap*catalogue.EraOfRecovery, ch.base.Version, 1) // zero is for a side that has given way
	return catalogue.Entry{Space: sp, ID: ch.rand.Uint32() | 1, Era: era, Layout: layout}, nil
}

func (ch *spaceChange) awaitFounders(name string) {
	sp := ch.shards.spaces.Named(name)
	founded := func(told quorum.Set) bool { return carried(ch.shards.of(sp), told.Has) }
	ch.poll(false, founded, func(quorum.Set) { ch.end(nil) })
}

// MoveSpace gives a space that has a home another one, and a region for its far copies. It calls done once that is agreed. The plan then moves the shards.
func (n *Operator) MoveSpace(name, home, far string, timeout time.Duration, done func(error)) (withdraw func()) {
	defer n.finishEvent()
	return n.moveSpace(space.Space{Name: name, Home: home, Far: far}, timeout, done)
}

// moveSpace gives the space of that name the Home, Far and Regions of to.
func (n *Operator) moveSpace(to space.Space, timeout time.Duration, done func(error)) (withdraw func()) {
	asked, known := n.Now(), n.cataloguer.known
	return n.cataloguer.change(timeout, func(ch *spaceChange) {
		sp := n.status().Spaces().Named(to.Name)
		if to.Regions == "" && (sp == nil || sp.Home == "") {
			ch.end(refuseSpace(fmt.Errorf("%.80q is not a space that was made with a home", to)))
			return
		} else if to.Regions != "" && (sp == nil || sp.Home != "") {
			ch.end(refuseSpace(fmt.Errorf("%.80q is not a space that was made without a home, so it can't have a list of regions", to)))
			return
		}
		next := ch.base.Next() // even for the same home, so that an earlier move that is still in doubt can't land afterwards
		e := &next.Entries[sp.Number-1]
		if !ch.swapped && n.Now()-asked < timing.Stall {
			known = ch.base // this server may have been behind when it was asked
		}
		if sp.Number <= len(known.Entries) && e.Moves != known.Entries[sp.Number-1].Moves && (e.Home != to.Home || e.Regions != to.Regions) && plant.Bug != "a slow move goes on top of a later one" {
			ch.overtaken(fmt.Errorf("someone else has moved the space to %q meanwhile", e.Home+string(e.Regions)))
			return
		}
		e.Home, e.Far, e.Regions, e.Moves = to.Home, to.Far, to.Regions, e.Moves+1
		if err := e.Check(); err != nil {
			ch.end(refuseSpace(err))
			return
		}
		ch.swap(next, func() { ch.poll(false, func(quorum.Set) bool { return true }, func(quorum.Set) { ch.end(nil) }) })
	}, done)
}

// overtaken ends a slow change that would undo a later one. Its caller may have gone unnoticed, and have made that one.
func (ch *spaceChange) overtaken(by error) {
	if !ch.swapped {
		by = refuseSpace(by)
	}
	ch.end(by)
}
