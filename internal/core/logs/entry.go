package logs

import "encoding/binary"

// An Entry is what an append leaves. Its encoding is part of the disk and backup formats.
type Entry struct {
	Time   uint64 // at which its sequencer took it, in microseconds on the cluster clock
	Writer string // the subject of the token that appended it; empty in a cluster without credentials
	Value  []byte
	Sum    uint32 // of Value, as its writer made it
}

// entryFormat is the first byte of an entry's record.
const entryFormat = 1

// Encode is the value of the entry's record.
func (e Entry) Encode() []byte {
	b := append(make([]byte, 0, 16+len(e.Writer)+len(e.Value)), entryFormat)
	b = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(b, e.Time), e.Sum)
	b = append(binary.AppendUvarint(b, uint64(len(e.Writer))), e.Writer...)
	return append(b, e.Value...)
}

// DecodeEntry undoes Encode. The entry's Value has the record's own bytes.
func DecodeEntry(record []byte) (_ Entry, ok bool) {
	const fixed = 1 + 8 + 4
	if len(record) <= fixed || record[0] != entryFormat {
		return Entry{}, false
	}
	size, n := binary.Uvarint(record[fixed:])
	if n <= 0 || size > uint64(len(record)-fixed-n) {
		return Entry{}, false
	}
	rest := record[fixed+n:]
	return Entry{binary.BigEndian.Uint64(record[1:]), string(rest[:size]), rest[size:], binary.BigEndian.Uint32(record[9:])}, true
}
