package catalogue

import (
	"encoding/binary"
	"errors"
	"math"

	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/space"
)

// MaxBytes bounds an encoded catalogue, which is the value of one object.
const MaxBytes = 1 << 20

const (
	format     = 1
	maxMembers = 5
)

var errMalformed = errors.New("malformed catalogue of spaces")

// Encode is the catalogue on disk, in messages and in its object. It is a run of varints and of strings
// that follow their lengths. A server is named by its rank in order of first mention, which its id follows.
func (c Catalogue) Encode() (b []byte) {
	put := func(numbers ...uint64) {
		for _, n := range numbers {
			b = binary.AppendUvarint(b, n)
		}
	}
	ranks := map[quorum.ServerID]uint64{}
	put(format, c.Version, uint64(len(c.Entries)))
	for _, e := range c.Entries {
		for _, s := range []string{e.Name, e.Home, e.elsewhere(), string(e.Survive)} {
			put(uint64(len(s)))
			b = append(b, s...)
		}
		var transactions uint64
		if e.Transactions {
			transactions = 1
		}
		put(transactions, uint64(e.ID), e.Era, e.Moves, uint64(len(e.Layout)))
		for _, members := range e.Layout {
			put(uint64(len(members)))
			for _, id := range members {
				if rank, known := ranks[id]; known {
					put(rank)
				} else {
					ranks[id] = uint64(len(ranks))
					put(ranks[id], uint64(id))
				}
			}
		}
	}
	return b
}

// elsewhere is where the copies belong that are not at home: in Far, or without a home in Regions. The two share
// a field, which a release that knows of no lists therefore stores, merges and passes on unchanged.
func (e Entry) elsewhere() string { return e.Far + string(e.Regions) }

// Decode is the inverse of Encode. It keeps no part of b.
func Decode(b []byte) (Catalogue, error) {
	if len(b) > MaxBytes {
		return Catalogue{}, errors.New("the catalogue of spaces is full")
	}
	d := decoder{rest: b}
	d.require(d.number(format) == format)
	c, shards := Catalogue{Version: d.number(math.MaxUint64)}, 0
	for n := d.number(space.MaxSpaces); n > 0 && !d.failed; n-- {
		e := d.entry()
		c.Entries, shards = append(c.Entries, e), shards+e.Shards
		d.require(e.Check() == nil && e.ID != 0 && shards < space.MaxAllShards)
	}
	if d.failed || len(d.rest) > 0 {
		return Catalogue{}, errMalformed
	}
	return c, nil
}

// decoder returns zeros once it has failed.
type decoder struct {
	rest    []byte
	servers []quorum.ServerID // by rank
	failed  bool
}

func (d *decoder) entry() (e Entry) {
	e.Name, e.Home, e.Far, e.Survive = d.text(), d.text(), d.text(), space.Survive(d.text())
	if e.Home == "" {
		e.Far, e.Regions = "", space.Regions(e.Far)
	}
	e.Transactions, e.ID, e.Era, e.Moves = d.number(1) == 1, uint32(d.number(math.MaxUint32)), d.number(math.MaxUint64), d.number(math.MaxUint64)
	e.Shards = int(d.number(space.MaxShards))
	e.Layout = make([][]quorum.ServerID, e.Shards)
	for i := range e.Layout {
		var distinct quorum.Set
		for range d.number(maxMembers) {
			id := d.server()
			d.require(id != 0 && distinct.Add(id))
			e.Layout[i] = append(e.Layout[i], id)
		}
		d.require(len(distinct) > 0)
	}
	return e
}

func (d *decoder) server() quorum.ServerID {
	rank := int(d.number(uint64(len(d.servers))))
	if rank == len(d.servers) {
		d.servers = append(d.servers, quorum.ServerID(d.number(math.MaxUint64)))
	}
	return d.servers[rank]
}

func (d *decoder) text() (s string) {
	if n := d.number(MaxBytes); d.require(n <= uint64(len(d.rest))) {
		s, d.rest = string(d.rest[:n]), d.rest[n:]
	}
	return s
}

func (d *decoder) number(most uint64) uint64 {
	n, size := binary.Uvarint(d.rest)
	if !d.require(size > 0 && n <= most) {
		return 0
	}
	d.rest = d.rest[size:]
	return n
}

func (d *decoder) require(ok bool) bool {
	d.failed = d.failed || !ok
	return !d.failed
}
