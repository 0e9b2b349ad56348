package store

import "bytes"

// A bad sector on a frame's changes would hide all its values. So the parity is followed by a spare of the header and the changes:
//
//	spareMagic, the frame's offset | the header and the changes, with every bit inverted
//
// Only a frame with a page of parity has one, since that keeps the two apart. And it must be mostly values, which bounds the cost.
// Like the parity, the spare is no part of the frame. Only OpenRemains reads it.

const (
	spareMagic       = "\x00spare\x00\x00"
	valuesPerChanges = 8
)

// appendSpare adds it to the parity of a frame that begins at an offset.
func (f frame) appendSpare(parity []byte, offset uint32, bodySize int) []byte {
	if len(parity) < pageSize || bodySize < valuesPerChanges*len(f.changes) {
		return parity
	}
	spare := invert(append(f.appendHeader(nil, bodySize), f.changes...))
	return append(be.AppendUint32(append(parity, spareMagic...), offset), spare...)
}

// restoreFromSpares puts back the header and the changes of each frame of a segment whose changes lie on a bad page.
func restoreFromSpares(data []byte, segment uint32, marker uint64, bad badSectors) {
	for rest, found := data, true; ; {
		if _, rest, found = bytes.Cut(rest, []byte(spareMagic)); !found || len(rest) < 4+frameHeaderSize {
			return
		}
		r := reader{rest: rest}
		start, header := r.uint32(), invert(bytes.Clone(r.bytes(frameHeaderSize)))
		fields := reader{rest: header}
		ours := fields.uint64() == marker && fields.uint32() == segment
		fields.uint64()
		at := int64(start) + frameHeaderSize + int64(fields.uint32())
		changes := r.bytes(fields.uint32())
		if ours && !r.failed && at < int64(len(data)) && bad.covers(place{segment, uint32(at)}, uint32(len(changes))) {
			copy(data[start:], header)
			copy(data[at:], invert(bytes.Clone(changes)))
		}
	}
}

// isSpare reports whether the inverted header that follows these bytes is a spare's, and no trailer.
func isSpare(before []byte) bool {
	return bytes.HasSuffix(before[:max(0, len(before)-4)], []byte(spareMagic))
}
