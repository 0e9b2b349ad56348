// Package space describes spaces: named sets of shards, each with names of its own.
//
// Above a server's router, a name in a space is one qualified string (see Qualify), so
// whatever is keyed by name there needs to know nothing of spaces. The router takes the
// qualifier off, so inside a shard every name is plain.
package space

import (
	"cmp"
	"errors"
	"fmt"
)

// The limits of a cluster.
const (
	MaxSpaces     = 1024    // besides the default one
	MaxShards     = 4096    // in one space other than the default
	MaxAllShards  = 1 << 16 // in all spaces together
	DefaultShards = 64
	MaxHome       = 255 // bytes in the name of a home
)

// Survive is the loss that a space with a home survives with all its acknowledged writes.
type Survive string

const (
	Spread Survive = "" // the space has no home
	Zone   Survive = "zone"
	Region Survive = "region"
)

// Space is a named run of shards. Only its Home, Far and Regions ever change.
type Space struct {
	Name         string  `json:"name"`              // empty for the default space
	Number       int     `json:"number"`            // in order of creation; the default space is 0
	Home         string  `json:"home"`              // a region, or empty if its copies are spread out
	Far          string  `json:"far,omitempty"`     // the region of the copy that is not at home
	Regions      Regions `json:"regions,omitempty"` // without a home, those over which they are spread; empty for all
	Survive      Survive `json:"survive"`
	Transactions bool    `json:"transactions"`
	First        int     `json:"-"` // the number of its first shard
	Shards       int     `json:"shards"`
}

// String is the space's name, for people.
func (s Space) String() string { return cmp.Or(s.Name, Default) }

// End is the number after that of its last shard.
func (s Space) End() int { return s.First + s.Shards }

// Check says what is wrong with a space that is to be made. It ignores Number and First.
func (s Space) Check() error {
	switch {
	case s.Name == Default:
		return fmt.Errorf("%q is the space that every cluster has", Default)
	case s.Shards < 1 || s.Shards > MaxShards:
		return fmt.Errorf("a space has 1 to %d shards, not %d", MaxShards, s.Shards)
	case s.Survive != Spread && s.Survive != Zone && s.Survive != Region:
		return fmt.Errorf("a space survives the loss of a %q or a %q, not of a %.40q", Zone, Region, s.Survive)
	case (s.Home == "") != (s.Survive == Spread):
		return errors.New("a space has both a home and a choice of what it survives, or neither")
	case len(s.Home) > MaxHome:
		return fmt.Errorf("a home's name is at most %d bytes, not %d", MaxHome, len(s.Home))
	case s.Home != "" && s.Regions != "":
		return errors.New("a space has a home or a list of regions, not both")
	}
	return cmp.Or(s.Regions.Check(), CheckName(s.Name))
}
