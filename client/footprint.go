package client

import (
	"slices"

	pb "github.com/theseus-mem/theseus/internal/wire/clientpb"
)

// footprint is all the names that a call may read or write. Its turns, its pins and the unknown writes that it settles go by this.
type footprint struct {
	names  []string // qualified, and each once
	scopes []scope  // of the names that only its answer will tell
}

func footprintOf(req *pb.Request) footprint {
	f := footprint{names: []string{string(req.Name)}}
	for _, s := range req.Steps {
		f.add(string(s.Name), string(s.Entries))
	}
	return f
}

// add takes in a step. Only an append has entries.
func (f *footprint) add(name, entries string) {
	if !slices.Contains(f.names, name) {
		f.names = append(f.names, name)
	}
	if log := entriesOf(entries); entries != "" && !slices.Contains(f.scopes, log) {
		f.scopes = append(f.scopes, log)
	}
}

func (f footprint) has(name string) bool { return slices.Contains(f.names, name) || f.spans(name) }

// spans reports whether one of the scopes covers name.
func (f footprint) spans(name string) bool {
	return slices.ContainsFunc(f.scopes, func(s scope) bool { return s.covers(name) })
}
