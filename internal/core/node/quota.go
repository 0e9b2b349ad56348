package node

import (
	"fmt"
	"slices"

	"github.com/theseus-mem/theseus/internal/core/logs"
	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/core/update"
	"github.com/theseus-mem/theseus/internal/plant"
)

// Quota bounds what a write may bring some parts of its place to. Only a coordinator can tell growth from an overwrite
// without a round trip. Like lacksRoom it judges by its own copy, before the write starts, so it has no bearing on safety.
// Coordinators don't know of each other's writes under way. journal/quotas.md has the reasons.
type Quota struct {
	Most  register.Amount // under each of the Parts
	Parts []string        // prefixes, each with a whole tag
}

// counterBytes is the most that a counter takes.
const counterBytes = len("-9223372036854775808")

// resize is what a write makes of one name.
type resize struct {
	name     string
	from, to register.Amount
}

func (r resize) grows() bool { return r.to.Objects > r.from.Objects || r.to.Bytes > r.from.Bytes }

// reserving is the requester of a write that holds room in some parts until it is answered.
type reserving struct {
	to   requester
	held []heldRoom
}

type heldRoom struct {
	part *register.Part
	name string
}

func (r *reserving) receiveReply(reply Reply) {
	if plant.Bug != "a write that has ended keeps its room in a part" {
		for _, h := range r.held {
			h.part.Release(h.name)
		}
	}
	r.held = nil
	r.to.receiveReply(reply)
}

// withinQuota reserves the room that a request needs, and returns who is to get its reply. It returns nil if it has refused the request.
func (c *coordinator) withinQuota(s *shard, req *Request, to requester) requester {
	quota := req.Quota
	if quota == nil || !req.Op.mutates() || !s.Serves() {
		return to
	}
	req.Quota = nil // so that it isn't judged again if it has to wait
	changes := s.resizes(req, make([]resize, 0, 1))
	if !slices.ContainsFunc(changes, resize.grows) {
		return to
	}
	if slices.ContainsFunc(quota.Parts, func(prefix string) bool { return exceeds(s.Copy().Part(prefix, c.Now()), changes, quota.Most) }) {
		refusal := Reply{ID: req.ID, Result: register.Result{Status: register.Unavailable}, Full: true, Verdict: update.OverQuota}
		if !s.Complete() { // a stand-in can't tell an overwrite from growth
			refusal = Reply{ID: req.ID, Result: register.Result{Status: register.Moved}}
		}
		to.receiveReply(refusal)
		return nil
	}
	r := &reserving{to: to}
	for _, prefix := range quota.Parts {
		part := s.Copy().Part(prefix, c.Now())
		for _, change := range changes {
			if change.grows() && part.Covers(change.name) && plant.Bug != "writes under way take no room in a part" {
				part.Reserve(change.name, change.to)
				r.held = append(r.held, heldRoom{part, change.name})
			}
		}
	}
	return r
}

// exceeds reports whether one of the changes adds to a kind of amount of which they all would leave the part too much.
// It isn't enough that they free as much as they take, since many commits at once could free the same object.
func exceeds(part *register.Part, changes []resize, most register.Amount) bool {
	after, addsObjects, addsBytes := part.Taken(), false, false
	for _, c := range changes {
		switch {
		case !part.Covers(c.name):
		case c.grows():
			after = after.Plus(c.to).Minus(part.TakenBy(c.name))
			addsObjects, addsBytes = addsObjects || c.to.Objects > c.from.Objects, addsBytes || c.to.Bytes > c.from.Bytes
		default:
			after = after.Plus(c.to).Minus(c.from)
		}
	}
	return addsObjects && after.Objects > most.Objects || addsBytes && after.Bytes > most.Bytes
}

// resizes appends one for each name that the request may write.
func (s *shard) resizes(req *Request, all []resize) []resize {
	if req.Op == Write {
		return s.resized(all, req.Name, req.Value.Deleted, len(req.Value.Data))
	}
	for i, step := range req.Update.Steps(req.Name) {
		switch step.Action {
		case update.Put, update.Delete:
			all = s.resized(all, step.Name, step.Action == update.Delete, len(step.Value.Data))
		case update.Add, update.PutNext, update.Append, update.Retain: // a counter or a log's head, which hardly grows once it exists
			if s.Copy().Entry(step.Name).Amount().Objects == 0 || slices.ContainsFunc(all, func(r resize) bool { return r.name == step.Name && r.to.Objects == 0 }) {
				all = s.resized(all, step.Name, false, counterBytes)
			}
		}
		if step.Action == update.Append {
			step.Entries = logs.Prefix(logs.Owner(step.Name))
		}
		if step.Action == update.PutNext || step.Action == update.Append { // the entry's number isn't known here
			id := req.Update.ID
			all = s.resized(all, fmt.Sprintf("%s%016x", step.Entries, id.Boot^id.Seq*logs.MostAppends+uint64(i)), false, len(step.Value.Data)+len(step.Writer))
		}
	}
	return all
}

func (s *shard) resized(all []resize, name string, deleted bool, size int) []resize {
	i := slices.IndexFunc(all, func(r resize) bool { return r.name == name })
	if i < 0 {
		i, all = len(all), append(all, resize{name: name, from: s.Copy().Entry(name).Amount()})
	}
	if all[i].to = register.AmountOf(name, size); deleted {
		all[i].to = register.Amount{}
	}
	return all
}
