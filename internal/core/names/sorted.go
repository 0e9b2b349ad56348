package names

import (
	"iter"
	"slices"
	"sort"
	"strings"
)

// maxBlock is the bytes of names beyond which a block is split. It bounds what one change moves.
const maxBlock = 4 << 10

// Sorted is a set of names in order, for finding a Table's names by prefix. It is a B+ tree of two levels.
// Like a Table, it keeps names end to end, so the garbage collector sees a few pointers for each block and none for a name.
//
// Invariant: no block is empty, and every name of a block comes before every name of the next.
type Sorted struct{ blocks []*block }

type block struct {
	text []byte
	ends []int32 // of each name in text
}

func (b *block) start(i int) int32 {
	if i == 0 {
		return 0
	}
	return b.ends[i-1]
}

func (b *block) name(i int) []byte { return b.text[b.start(i):b.ends[i]] }

// shift moves the ends of the names from i on.
func (b *block) shift(i int, by int32) {
	for ; i < len(b.ends); i++ {
		b.ends[i] += by
	}
}

// find returns the block in which name belongs, and its place there. There must be a block.
func (s *Sorted) find(name string) (at, i int, found bool) {
	at = max(0, sort.Search(len(s.blocks), func(at int) bool { return string(s.blocks[at].name(0)) > name })-1)
	b := s.blocks[at]
	i = sort.Search(len(b.ends), func(i int) bool { return string(b.name(i)) >= name })
	return at, i, i < len(b.ends) && string(b.name(i)) == name
}

// Add puts a name in the set.
func (s *Sorted) Add(name string) {
	if len(s.blocks) == 0 {
		s.blocks = []*block{{[]byte(name), []int32{int32(len(name))}}}
		return
	}
	at, i, found := s.find(name)
	if found {
		return
	}
	b := s.blocks[at]
	start := b.start(i)
	b.text, b.ends = slices.Insert(b.text, int(start), []byte(name)...), slices.Insert(b.ends, i, start)
	b.shift(i, int32(len(name)))
	if half := len(b.ends) / 2; len(b.text) > maxBlock && half > 0 {
		s.blocks[at] = b.part(0, half)
		s.blocks = slices.Insert(s.blocks, at+1, b.part(half, len(b.ends)))
	}
}

// part copies some of a block's names to a new one, with no room to spare.
func (b *block) part(from, to int) *block {
	part := &block{slices.Clone(b.text[b.start(from):b.start(to)]), slices.Clone(b.ends[from:to])}
	part.shift(0, -b.start(from))
	return part
}

// Remove takes a name out of the set.
func (s *Sorted) Remove(name string) {
	if len(s.blocks) == 0 {
		return
	}
	at, i, found := s.find(name)
	if !found {
		return
	}
	b := s.blocks[at]
	b.text, b.ends = slices.Delete(b.text, int(b.start(i)), int(b.ends[i])), slices.Delete(b.ends, i, i+1)
	b.shift(i, -int32(len(name)))
	if len(b.ends) == 0 {
		s.blocks = slices.Delete(s.blocks, at, at+1)
	} else if len(b.text) < cap(b.text)/4 {
		s.blocks[at] = b.part(0, len(b.ends))
	}
}

// Under yields the names that start with prefix and are beyond after, in order.
// The set must not change meanwhile.
func (s *Sorted) Under(prefix, after string) iter.Seq[string] {
	return func(yield func(string) bool) {
		if len(s.blocks) == 0 {
			return
		}
		for at, i, _ := s.find(max(prefix, after)); at < len(s.blocks); at, i = at+1, 0 {
			for b := s.blocks[at]; i < len(b.ends); i++ {
				if name := string(b.name(i)); name != after && (!strings.HasPrefix(name, prefix) || !yield(name)) {
					return
				}
			}
		}
	}
}
