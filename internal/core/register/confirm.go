package register

import (
	"slices"

	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/tags"
	"github.com/theseus-mem/theseus/internal/plant"
)

// A version is confirmed once a majority of the members have seen it: this copy, and others
// that have sent it or shown it as their newest. Only a confirmed version may be returned by a read.
//
// That a quorum holds the version's tag or a higher one is enough for atomicity, but
// not for retries. A minority could store a guess, return it to a reader because others
// hold a higher tag, and die. Nobody would know that the value had been read, and a retry
// would write it a second time.
//
// Only a plain write needs this, since a quorum has agreed on any other version.
//
// With three copies the rule costs no messages, because nearly every version either came from
// a peer, or is what a peer names in its answer to the query. With five it costs none unless
// writes overlap. Members then skip different versions, so each lists on its messages the versions
// that it has seen, which confirms them. If too few have confirmed a version, the reader
// asks other members to log it, usually within its region.

// sighting is a version that this copy has in memory.
type sighting struct {
	Version
	seenBy confirmers
	probed bool // the members that it lacked have been asked to confirm it
}

// confirmers lists other members that are known to have seen a version, the latest first.
// Unused places are zero.
type confirmers [4]quorum.ServerID

func (w *confirmers) has(id quorum.ServerID) bool { return slices.Contains(w[:], id) }

func (w *confirmers) add(id quorum.ServerID) {
	if !w.has(id) {
		copy(w[1:], w[:])
		w[0] = id
	}
}

// majorityOf is the size of a majority of the view's smaller configuration. So many members
// must have seen a version before it is read, and fewer may be missing from an inquiry.
func majorityOf(v quorum.View) int {
	return min(len(v.Current.Members), len(v.Newest().Members))/2 + 1
}

// bar keeps a read from returning one write under any tag below the given one (see reportOn).
type bar struct {
	write tags.WriteID
	below Tag
}

// noteSeen records that a peer has seen the version with this tag.
func (r *Replica) noteSeen(o *object, id quorum.ServerID, tag Tag) {
	if i, found := o.search(tag); found && r.view.Has(id) {
		o.recent[i].seenBy.add(id)
	}
}

// confirmed reports whether op may reveal a version to a client.
//
// Those who confirm it must have been in the view when op's query began. An inquiry that
// overtakes op is then sure to ask them. One that joined later was never asked.
func (r *Replica) confirmed(op *operation, s *sighting) bool {
	switch {
	case s.Tag.IsZero() || s.Tag.RMW != 0 || Internal(op.object.name):
		return true
	case slices.ContainsFunc(op.barred, func(b bar) bool { return b.write == s.Tag.WriteID() && s.Tag.Less(b.below) }):
		return false
	}
	for _, p := range op.object.peers { // the value may have been loaded after the peer spoke
		if !s.seenBy.has(p.id) && (p.holds == s.Tag || slices.Contains(p.confirmed, s.Tag)) && r.view.Has(p.id) {
			s.seenBy.add(p.id)
		}
	}
	seen := 1 // by this copy
	for _, id := range s.seenBy {
		if op.began.Has(id) {
			seen++
		}
	}
	return seen >= max(majorityOf(op.began), majorityOf(r.view)) ||
		plant.Bug == "a read returns a version that no other member has seen" || plant.Bug == "two of five members confirm a version" && seen >= 2
}

func (r *Replica) confirmedTag(op *operation, tag Tag) bool {
	i, found := op.object.search(tag)
	return r.view.Has(r.self) && found && r.confirmed(op, &op.object.recent[i])
}

// askToConfirm probes the nearest members that a version still lacks, once.
func (r *Replica) askToConfirm(o *object, s *sighting) {
	if s.probed || !r.mayConfirm(s.Tag) {
		return
	}
	s.probed = true
	var buf [8]quorum.ServerID
	for _, id := range r.nearestQuorum(o, buf[:0], r.view, s.seenBy.has, false) {
		r.send(o, id, Message{Kind: Probe, Flags: WantConfirm, Tag: s.Tag})
	}
}

// mayConfirm is false for a version from before the cutoff. A retry may have been
// told that this copy has not seen that version, and will never confirm it.
func (r *Replica) mayConfirm(tag Tag) bool {
	return majorityOf(r.view) > 2 && tag.RMW == 0 && (tag.Time >= r.horizon.Cutoff || plant.Bug == "a member confirms what it has reported as unseen")
}

// confirm logs a version that another member has stored, if it may.
func (r *Replica) confirm(o *object, tag Tag) bool {
	if !r.mayConfirm(tag) {
		return false
	}
	if _, found := o.search(tag); !found {
		r.logStored(o, tag)
	}
	return true
}

// tellReaders has the next message to each reader name a version that has just been logged.
func (r *Replica) tellReaders(o *object, tag Tag) {
	for _, p := range o.peers {
		if p.reads && r.mayConfirm(tag) {
			p.untold = appendRecent(p.untold, tag)
		}
	}
}

// maxConfirmed bounds a list of confirmed versions. One that is left out costs a reader time at worst.
const maxConfirmed = 8

func appendRecent(tags []Tag, tag Tag) []Tag {
	if slices.Contains(tags, tag) {
		return tags
	}
	if len(tags) == maxConfirmed {
		tags = slices.Delete(tags, 0, 1)
	}
	return append(tags, tag)
}
