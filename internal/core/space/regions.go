package space

import (
	"fmt"
	"slices"
	"strings"
)

// MaxRegions is the longest that a list may be, in bytes.
const MaxRegions = 1024

// Regions lists the regions in which a space's copies belong, with commas between them. It is
// a string so that a Space can be compared.
type Regions string

// RegionsOf lists the names in the order that a space keeps.
func RegionsOf(names ...string) Regions {
	return Regions(strings.Join(slices.Sorted(slices.Values(names)), ","))
}

// Names is nil for an empty list.
func (r Regions) Names() []string {
	if r == "" {
		return nil
	}
	return strings.Split(string(r), ",")
}

// Sorted is the list as a space keeps it. Its order means nothing.
func (r Regions) Sorted() Regions { return RegionsOf(r.Names()...) }

// String is the list for people.
func (r Regions) String() string { return strings.Join(r.Names(), ", ") }

// Check says what is wrong with the form of a list.
func (r Regions) Check() error {
	if len(r) > MaxRegions {
		return fmt.Errorf("a list of regions is at most %d bytes, not %d", MaxRegions, len(r))
	}
	names := r.Names()
	for i, name := range names {
		if name == "" {
			return fmt.Errorf("the list of regions %.80q has an empty name", string(r))
		}
		if slices.Contains(names[:i], name) {
			return fmt.Errorf("the region %.80q is listed twice", name)
		}
	}
	return nil
}
