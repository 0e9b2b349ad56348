package store

import "bytes"

// A bad sector in the tail may hold a commit's header or changes, without which the disk can't vote. So each
// frame has an echo of them, on other pages:
//
//	header, the frame's offset, changes
//
// It follows the frame's own parity if that has a page, and the frame is mostly values. Otherwise it follows the next frame,
// and lies where that would if the segment ends, the store closes, or no commit comes for a while.
// It is masked, so that it can pass for neither a frame nor a trailer. See journal/bugs/bad-tail-sector-crash-loop.md.

const valuesPerChanges = 8

func mask(b []byte) []byte {
	for i := range b {
		b[i] ^= 0xa5
	}
	return b
}

func (f frame) appendEcho(b []byte, offset uint32, bodySize int) []byte {
	return append(b, mask(append(be.AppendUint32(f.appendHeader(nil, bodySize), offset), f.changes...))...)
}

// settleEcho writes the echo that is owed, just beyond the end of the log. A next frame overwrites it, and has it too, so it makes no garbage.
// No commit waits for a sync of it: the system writes it out in its own time.
func (w *writer) settleEcho(end place) error {
	if len(w.echo) == 0 || w.InReserve() {
		return nil
	}
	pages := append(w.echo, zeros[:-len(w.echo)&(pageSize-1)]...)
	err := w.health.write(len(pages), func() error {
		_, err := w.segment.file.WriteAt(pages, int64(end.offset))
		return err
	})
	if err == nil {
		w.grow(int64(end.offset) + int64(len(pages)))
	}
	return err
}

// restoreFromEchoes puts back the headers and changes that lie on a segment's bad pages. A frame's CRC still has to pass.
func restoreFromEchoes(data []byte, segment uint32, marker uint64, bad badSectors) {
	restore := func(b []byte, at int64) {
		for _, page := range bad.pages {
			from, to := max(at, int64(page.offset)), min(at+int64(len(b)), int64(page.offset)+pageSize, int64(len(data)))
			if page.segment == segment && from < to {
				copy(data[from:to], b[from-at:])
			}
		}
	}
	forEachEcho(data, segment, marker, func(header, changes []byte, offset, changesOffset int64) {
		restore(header, offset)
		restore(changes, changesOffset)
	})
}

// mendFromEchoes puts back a header or changes that were read wrongly, with no error. The other of the two
// must be as its echo has it, which shows that the echo's offset is right.
func mendFromEchoes(data []byte, segment uint32, marker uint64) {
	forEachEcho(data, segment, marker, func(header, changes []byte, offset, changesOffset int64) {
		if changesOffset+int64(len(changes)) > int64(len(data)) || be.Uint32(header[frameHeaderSize-4:]) != headerSum(header, changes) {
			return
		}
		if bytes.HasPrefix(data[offset:], header) || len(changes) > 0 && bytes.HasPrefix(data[changesOffset:], changes) {
			copy(data[offset:], header)
			copy(data[changesOffset:], changes)
		}
	})
}

func forEachEcho(data []byte, segment uint32, marker uint64, visit func(header, changes []byte, offset, changesOffset int64)) {
	const fixedSize = frameHeaderSize + 4
	pattern := mask(be.AppendUint32(be.AppendUint64(nil, marker), segment))
	for at := 0; ; at++ {
		skip := bytes.Index(data[at:], pattern)
		if at += skip; skip < 0 || at+fixedSize > len(data) {
			return
		}
		fixed := mask(bytes.Clone(data[at:][:fixedSize]))
		sizes, rest := reader{rest: fixed[8+4+8:]}, reader{rest: data[at+fixedSize:]}
		offset, bodySize := int64(be.Uint32(fixed[frameHeaderSize:])), int64(sizes.uint32())
		if changes := rest.bytes(sizes.uint32()); !rest.failed {
			visit(fixed[:frameHeaderSize], mask(bytes.Clone(changes)), offset, offset+frameHeaderSize+bodySize)
		}
	}
}
