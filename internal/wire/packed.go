package wire

import (
	"github.com/theseus-mem/theseus/internal/core/reconfig"
	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/wire/peerpb"
)

// packed encodes the long lists of a pull, through which all of a server's objects pass. The generated code would make
// garbage for each object, so the messages have them as bytes. On the wire that is the same. A list is valid until the next.
type packed struct {
	one   peerpb.Object
	bytes []byte
	list  [][]byte
}

func (p *packed) entries(entries []register.Entry) [][]byte  { return pack(p, entries, encodeEntry) }
func (p *packed) objects(objects []reconfig.Object) [][]byte { return pack(p, objects, encodeObject) }

func pack[T any](p *packed, items []T, encode func(*peerpb.Object, T) *peerpb.Object) [][]byte {
	clear(p.list)
	p.bytes, p.list = p.bytes[:0], p.list[:0]
	for _, item := range items {
		start := len(p.bytes)
		p.bytes = appendMessage(p.bytes, encode(&p.one, item))
		p.list = append(p.list, p.bytes[start:])
	}
	p.one.Value = nil // it was only lent
	return p.list
}

func unpack[T any](d *decoder, list [][]byte, decode func(*peerpb.Object) T) []T {
	var one peerpb.Object
	return each(list, func(b []byte) T {
		one = peerpb.Object{}
		d.check(one.UnmarshalVTUnsafe(b))
		return decode(&one)
	})
}
