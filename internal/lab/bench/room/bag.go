package room

import (
	"encoding/binary"
	"fmt"
	"slices"
)

// firstItems is how many items a bag starts with.
const firstItems = 8

// A bag is one player's items, and the number of the latest trade that its owner has made.
type bag struct {
	owner, traded uint32
	items         []uint32
}

// newBag is what a bag holds until it is first written.
func newBag(owner int) bag {
	b := bag{owner: uint32(owner)}
	for i := range firstItems {
		b.items = append(b.items, uint32(owner*firstItems+i))
	}
	return b
}

// encode gives a frame that is followed by the items. Others' trades repeat that frame, but none may go back to an earlier one.
func (b bag) encode() []byte {
	value := make([]byte, frameBytes, frameBytes+4*len(b.items))
	for _, item := range b.items {
		value = binary.LittleEndian.AppendUint32(value, item)
	}
	return frame{object: b.owner, number: b.traded, after: max(b.traded, 1) - 1}.stamp(value)
}

func decodeBag(owner int, value []byte) (bag, error) {
	f, whole := decode(value)
	if !whole || f.object != uint32(owner) || len(value)%4 != 0 {
		return bag{}, fmt.Errorf("%d bytes that nobody wrote to bag %d", len(value), owner)
	}
	b := bag{owner: f.object, traded: f.number, items: make([]uint32, 0, len(value)/4)}
	for item := range slices.Chunk(value[frameBytes:], 4) {
		b.items = append(b.items, binary.LittleEndian.Uint32(item))
	}
	return b, nil
}

// A stock is one watcher's picture of all the bags of a room.
type stock struct {
	bags   []bag
	counts []int // of the bags that each item is in
	astray int   // items whose count isn't 1
}

func newStock(players int) *stock {
	s := &stock{counts: slices.Repeat([]int{1}, players*firstItems)}
	for owner := range players {
		s.bags = append(s.bags, newBag(owner))
	}
	return s
}

// replace takes in one change of a batch.
func (s *stock) replace(b bag) {
	s.count(s.bags[b.owner], -1)
	s.count(b, 1)
	s.bags[b.owner] = b
}

func (s *stock) count(b bag, change int) {
	for _, item := range b.items {
		if int(item) >= len(s.counts) { // of a larger room
			s.counts = append(s.counts, slices.Repeat([]int{1}, int(item)+1-len(s.counts))...)
		}
		if s.counts[item] == 1 {
			s.astray++
		}
		if s.counts[item] += change; s.counts[item] == 1 {
			s.astray--
		}
	}
}

// check is called after each batch.
func (s *stock) check() error {
	if s.astray == 0 {
		return nil
	}
	item := slices.IndexFunc(s.counts, func(n int) bool { return n != 1 })
	return fmt.Errorf("item %d in %d bags", item, s.counts[item])
}
