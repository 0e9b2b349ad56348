package auth

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/api/operation"
	"github.com/theseus-mem/theseus/internal/core/space"
)

// Quota bounds what a token may bring each of its parts of a place to, and how fast it may write in them. A part is a prefix
// that goes on beyond a tag and its separator, such as "{room}/players/ada/". Zero means the default.
//
// It is no member of Limits, since an older server refuses a limit that it doesn't know, and tokens must be raised before an upgrade.
type Quota struct {
	Objects        int `json:"objects,omitempty"`
	Bytes          int `json:"bytes,omitempty"`
	BytesPerSecond int `json:"bytes_per_s,omitempty"` // in all of a subject's parts, through one server
}

// DefaultQuota is a tenth or less of what a place may hold and still be watched.
var DefaultQuota = Quota{Objects: 1000, Bytes: 2 << 20, BytesPerSecond: 2 << 20}

func (q *Quota) parse(text []byte) error {
	return parsePositives(text, map[string]*int{"objects": &q.Objects, "bytes": &q.Bytes, "bytes_per_s": &q.BytesPerSecond})
}

// applyQuota gives its quota to a write that has been charged, or else ends it.
func (p *Pass) applyQuota(op *operation.Operation, req *api.Request) error {
	g, size := p.grant.Load(), 0
	q := api.Quota{Objects: cmp.Or(g.Quota.Objects, DefaultQuota.Objects), Bytes: cmp.Or(g.Quota.Bytes, DefaultQuota.Bytes)}
	note := func(name string, isLog bool, value []byte) {
		if part := g.partOf(api.Plain(name), isLog); part != "" {
			if size += len(value); !slices.Contains(q.Parts, part) {
				q.Parts = append(q.Parts, part)
			}
		}
	}
	if len(req.Steps) == 0 {
		note(req.Name, false, req.Value)
	}
	for _, s := range req.Steps {
		switch {
		case s.Op == api.PutNext:
			note(s.Name, false, nil)
			note(api.EntryName(s.Entries, 0), false, s.Value)
		case writes(s) && (!s.Op.OnLog() || p.Grants(Write, s.Name)): // with only the right to append, a player couldn't make room in a log
			note(s.Name, s.Op.OnLog(), s.Value)
		}
	}
	req.Quota = q
	if rate := cmp.Or(g.Quota.BytesPerSecond, DefaultQuota.BytesPerSecond); size > 0 && !req.Retry.Withdraw && !p.usage.spend(&p.usage.partRate, time.Now(), size, rate) {
		p.end(op, 0)
		return p.gate.over(rate, "bytes a second written in its parts of places (its quota)")
	}
	return nil
}

// partOf is the widest prefix under which the grant may write an object, or failing that own it or add to it. It is "" if that is no part of a place.
// An object that a prefix names in full, and its lock, are in no part: players who share those mustn't be able to shut each other out.
// A log is never exempt so, since nothing else bounds its size.
func (g *Grant) partOf(name string, isLog bool) string {
	tag := space.PlaceOf(name)
	if g.Admin || tag == name {
		return ""
	}
	widest := Verb{Prefixes: &g.Write, Each: &g.WriteEach}.widest(name)
	if widest > len(name) {
		widest = min(Verb{Prefixes: &g.Own, Each: &g.OwnEach}.widest(name), Verb{Prefixes: &g.Add, Each: &g.AddEach}.widest(name))
	}
	if widest > len(name) || !isLog && (widest == len(name) || name[:widest] == owned(Own, name)) || widest <= strings.Index(name, tag)+len(tag)+1 {
		return ""
	}
	return name[:widest]
}
