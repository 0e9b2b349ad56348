package client

import (
	"crypto/rand"

	"github.com/theseus-mem/theseus/internal/api"
	pb "github.com/theseus-mem/theseus/internal/wire/clientpb"
)

// oldWrites stands, in a fixed size, for any number of plain writes of unknown outcome that are too old to finish.
// To withdraw one takes only its name, and a time above its tags. So their names are in a Bloom filter, and they share one time.
// A false match costs a needless withdrawal.
type oldWrites struct {
	filter  []byte
	end     uint64
	settled map[string]bool // names that the filter matches, but which need nothing more. It may forget them
}

func filterBits(name string) (bits [oldWriteHashes]uint32) {
	hash := api.Checksum([]byte(name))
	for i := range bits {
		hash = hash*2654435761 + 1
		bits[i] = hash / (1 << 32 / (8 * oldWriteBytes))
	}
	return bits
}

func (o *oldWrites) add(name string, end uint64) {
	if o.filter == nil {
		o.filter, o.settled = make([]byte, oldWriteBytes), map[string]bool{}
	}
	for _, bit := range filterBits(name) {
		o.filter[bit/8] |= 1 << (bit % 8)
	}
	o.end = max(o.end, end)
	delete(o.settled, name)
}

func (o *oldWrites) has(name string) bool {
	if o.filter == nil || o.settled[name] {
		return false
	}
	for _, bit := range filterBits(name) {
		if o.filter[bit/8]&(1<<(bit%8)) == 0 {
			return false
		}
	}
	return true
}

func (o *oldWrites) forget(name string) {
	if !o.has(name) {
		return
	}
	if len(o.settled) >= maxSettledOld {
		clear(o.settled)
	}
	o.settled[name] = true
}

// standIn returns a write that is only ever withdrawn, which settles the name's old ones.
func (o *oldWrites) standIn(name string) *unknownWrite {
	retry := &pb.Retry{Id: make([]byte, api.WriteIDSize), Born: o.end - 1}
	rand.Read(retry.Id)
	return newUnknownWrite(&pb.Request{Op: pb.Op_OP_DELETE, Name: []byte(name)}, attempts{retry: retry, from: o.end, withdrawing: true})
}
