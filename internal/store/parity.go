package store

import (
	"bytes"
	"crypto/subtle"
	"sync"
)

// A write may be on one disk alone when the power fails. After that nobody can tell whether it was acknowledged, so
// it can't be retracted, and no peer can supply it. So each frame of the log is followed by the parity of its new values:
//
//	parityMagic, the values' offset, their length, the width, CRC | parity
//
// The values are cut into stripes, and the parity is the inverse of their XOR. A stripe is as wide as the
// largest value, and at least a page. So any one value of a frame can be rebuilt, and so can any one page.
// The parity is no part of the frame: a start doesn't read it, and to the cleaner it is garbage.
// See journal/bugs/lone-damaged-write-after-power-cut.md.

const (
	parityMagic      = "\x00parity\x00"
	parityHeaderSize = len(parityMagic) + 4*4
)

// stripes is the XOR of some bytes of a segment, in stripes of len(sum).
type stripes struct {
	from place
	size uint32
	sum  []byte
}

// columns calls each with every run of b that lies in one stripe, and the part of the sum that it belongs to.
func (p *stripes) columns(b []byte, offset uint32, each func(run, sum []byte)) {
	for at := int(offset-p.from.offset) % len(p.sum); len(b) > 0; at = 0 {
		n := min(len(b), len(p.sum)-at)
		each(b[:n], p.sum[at:at+n])
		b = b[n:]
	}
}

func (p *stripes) add(b []byte, offset uint32) {
	p.columns(b, offset, func(run, sum []byte) { subtle.XORBytes(sum, sum, run) })
}

// appendHeader ends with a CRC that depends on the log's marker. So the bytes
// of a value, or of an earlier life of the file, can't pass for parity.
func (p *stripes) appendHeader(b []byte, marker uint64, width uint32) []byte {
	start := len(b)
	b = be.AppendUint32(be.AppendUint32(be.AppendUint32(append(b, parityMagic...), p.from.offset), p.size), width)
	return be.AppendUint32(b, checksum(be.AppendUint32(be.AppendUint64(b, marker), p.from.segment)[start:]))
}

// parityOf returns what follows a frame, whose values have their places. Those that the cleaner
// has moved come first, and get none: it would be garbage that no cleaning could get rid of.
func (w *writer) parityOf(part []*change) []byte {
	var p stripes
	width := uint32(pageSize)
	for _, c := range part {
		if size := uint32(len(c.value())); size > 0 && !c.moved {
			if p.size == 0 {
				p.from = c.head.at
			}
			p.size, width = p.size+size, max(width, size)
		}
	}
	if p.size == 0 {
		return nil
	}
	if w.isShortOfRoom() {
		width = pageSize
	}
	width = min(width, p.size, maxParity)
	w.parity = append(p.appendHeader(w.parity[:0], w.marker, width), make([]byte, width)...)
	p.sum = w.parity[parityHeaderSize:]
	p.sum[0] = 0xff
	for filled := 1; filled < len(p.sum); filled *= 2 {
		copy(p.sum[filled:], p.sum[:filled])
	}
	for _, c := range part {
		if value := c.value(); len(value) > 0 && !c.moved {
			p.add(value, c.head.at.offset)
		}
	}
	return w.parity
}

func (s *Store) isShortOfRoom() bool {
	return s.eagerPercent.Load() > 0 || s.freeBytes.Load() < wideParityRoom
}

// parityGap is the padding that keeps a parity off the last page of its values, if the two would not fit in one page anyway.
func (s *Store) parityGap(frameSize int, parity []byte) int {
	if parity == nil || frameSize+len(parity) <= pageSize || s.isShortOfRoom() {
		return 0
	}
	return -frameSize & (pageSize - 1)
}

// syndromes keeps the result of the last search for a tick, since one damaged frame may have thousands of values.
type syndromes struct {
	sync.Mutex
	from, to place   // a search that begins between these has the same result
	flipped  stripes // the XOR of the bits that have changed since the parity was written
}

func (c *syndromes) forget() {
	c.Lock()
	defer c.Unlock()
	c.from, c.to, c.flipped = place{}, place{}, stripes{}
}

// rebuild reads a damaged value into data with the help of its parity, and reports whether that passes its checksum.
func (s *Store) rebuild(seg *segment, h head, data []byte) bool {
	flipped := s.syndrome(seg, h.at)
	if h.at.offset < flipped.from.offset || h.at.offset+h.size > flipped.from.offset+flipped.size {
		return false
	}
	s.readWhatIsLeft(seg, data, h.at.offset)
	mends := func(from, to int) bool {
		flip := func() {
			flipped.columns(data[from:to], h.at.offset+uint32(from), func(run, sum []byte) { subtle.XORBytes(run, run, sum) })
		}
		if flip(); checksum(data) == h.sum {
			return true
		}
		flip()
		return false
	}
	if len(data) <= len(flipped.sum) && mends(0, len(data)) {
		return true
	}
	for page := -int(h.at.offset % pageSize); page < len(data); page += pageSize {
		if mends(max(0, page), min(page+pageSize, len(data))) {
			return true
		}
	}
	return false
}

// syndrome compares the first parity beyond a place with its values. It is empty if there is none.
func (s *Store) syndrome(seg *segment, at place) stripes {
	c := &s.syndromes
	c.Lock()
	defer c.Unlock()
	if c.from.compare(at) <= 0 && at.compare(c.to) < 0 {
		return c.flipped
	}
	buffer := make([]byte, paritySearchBytes)
	p, end := s.findParity(seg, at.offset, buffer)
	invert(p.sum)
	for done := uint32(0); done < p.size; done += paritySearchBytes {
		run := buffer[:min(paritySearchBytes, p.size-done)]
		s.readWhatIsLeft(seg, run, p.from.offset+done)
		p.add(run, p.from.offset+done)
	}
	c.from, c.to, c.flipped = at, place{at.segment, end}, p
	return p
}

// findParity reads the first parity beyond an offset, and says where its search ended.
// Without the segment's first header it can't check a CRC, and only the rebuilt value's checksum tells a false parity.
func (s *Store) findParity(seg *segment, from uint32, buffer []byte) (_ stripes, end uint32) {
	s.index.RLock()
	limit := uint32(min(seg.size, int64(from)+2*leastSegment)) // which is more than a frame's values
	s.index.RUnlock()
	s.readWhatIsLeft(seg, buffer[:8+4], 0)
	marker, markerIsLost := be.Uint64(buffer), be.Uint32(buffer[8:]) != seg.number
	for ; from < limit; from += uint32(len(buffer) - parityHeaderSize) {
		s.readWhatIsLeft(seg, buffer, from)
		for at := 0; ; at++ {
			skip := bytes.Index(buffer[at:], []byte(parityMagic))
			if at += skip; skip < 0 {
				break
			}
			r := reader{rest: buffer[at+len(parityMagic):]}
			p, width := stripes{from: place{seg.number, r.uint32()}, size: r.uint32()}, r.uint32()
			plausible := 0 < width && width <= maxParity && int64(p.from.offset)+int64(p.size) <= int64(from)+int64(at)
			if plausible && (markerIsLost || bytes.HasPrefix(buffer[at:], p.appendHeader(nil, marker, width))) {
				end, p.sum = from+uint32(at), make([]byte, width)
				s.readWhatIsLeft(seg, p.sum, end+uint32(parityHeaderSize))
				return p, end
			}
		}
	}
	return stripes{}, limit
}

// readWhatIsLeft gives zeros for what it can't read. Whatever is made of them has to pass a checksum.
func (s *Store) readWhatIsLeft(seg *segment, b []byte, offset uint32) {
	n, err := s.readWatched(seg, b, offset)
	if first := pageSize - int(offset%pageSize); !isBadSector(err) || len(b) <= first {
		clear(b[n:])
		return
	}
	for len(b) > 0 {
		n := min(len(b), pageSize-int(offset%pageSize))
		s.readWhatIsLeft(seg, b[:n], offset)
		b, offset = b[n:], offset+uint32(n)
	}
}

// keepRebuilt writes a rebuilt value again, if there is room, so that damage doesn't gather.
func (s *Store) keepRebuilt(o object, h head, data []byte) {
	if s.readAround != nil || !s.hasRoomToMove(int64(len(data))) {
		return
	}
	s.countBadValue("a value on this disk was damaged; rebuilt it from its parity", "shard", o.shard, "name", o.name)
	_ = s.commitMoves([]change{{kind: putObject, object: o, head: h, data: data}}) // health reports a failure
}
