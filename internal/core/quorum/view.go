package quorum

import (
	"fmt"
	"iter"
	"slices"
)

// Epoch orders a shard's views. Configuration n alone is epoch 2n, and joint
// with its successor it is 2n+1. Zero means that nothing is known.
type Epoch uint64

// View is a shard's active configurations: Current, and during a handover Next.
// Every view is a decided fact, so anyone may pass one on and the highest wins.
type View struct {
	Current Config
	Next    Config // zero unless the view is joint
}

// Joint reports whether a handover is under way.
func (v View) Joint() bool { return v.Next.Number != 0 }

// Epoch is the view's place in the shard's history.
func (v View) Epoch() Epoch {
	if v.Joint() {
		return Epoch(2*v.Current.Number + 1)
	}
	return Epoch(2 * v.Current.Number)
}

// Newest is the configuration that the view is heading for.
func (v View) Newest() Config {
	if v.Joint() {
		return v.Next
	}
	return v.Current
}

// Has reports whether id is in either configuration.
func (v View) Has(id ServerID) bool { return v.Current.Has(id) || v.Next.Has(id) }

// Members lists everyone in either configuration, once. The caller must not
// change the result.
func (v View) Members() []ServerID {
	all := slices.Clip(v.Current.Members)
	for _, id := range v.Next.Members {
		if !v.Current.Has(id) {
			all = append(all, id)
		}
	}
	return all
}

// Others yields the members except self.
func (v View) Others(self ServerID) iter.Seq[ServerID] {
	return func(yield func(ServerID) bool) {
		for _, id := range v.Members() {
			if id != self && !yield(id) {
				return
			}
		}
	}
}

// Quorum reports whether yes holds for a majority of each configuration.
func (v View) Quorum(yes func(ServerID) bool) bool {
	return v.Current.Majority(yes) && (!v.Joint() || v.Next.Majority(yes))
}

func (v View) String() string {
	if v.Joint() {
		return fmt.Sprintf("e%d%v+%v", v.Epoch(), ids(v.Current), ids(v.Next))
	}
	return fmt.Sprintf("e%d%v", v.Epoch(), ids(v.Current))
}

// ids lists the members in hex, with a star after each stand-in.
func ids(c Config) []string {
	out := make([]string, len(c.Members))
	for i, id := range c.Members {
		if out[i] = fmt.Sprintf("%x", uint64(id)); c.IsStandIn(id) {
			out[i] += "*"
		}
	}
	return out
}
