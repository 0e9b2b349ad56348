package store

import (
	"bytes"
	"testing"

	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/rollback"
)

// fuzzDecoder checks that a decoder never panics, accepts its seed, and accepts
// only what the encoder would have written.
func fuzzDecoder[T any](f *testing.F, seed T, encode func(T) []byte, decode func([]byte) (T, error)) {
	_, err := decode(encode(seed))
	must(f, err)
	f.Add(encode(seed))
	f.Add([]byte{})
	f.Fuzz(func(t *testing.T, b []byte) {
		if v, err := decode(b); err == nil && !bytes.Equal(encode(v), b) {
			t.Fatalf("%x was read as %+v", b, v)
		}
	})
}

func FuzzChanges(f *testing.F) {
	v := version(1, 20)
	seed := []change{
		{kind: putObject, object: object{7, "name"}, head: head{tag: v.Tag, size: 20, sum: v.Value.Sum, expires: 9, at: place{3, 4}}},
		{kind: setRecord, object: object{name: "record"}, data: v.Value.Data}, {kind: dropShard, object: object{shard: 7}},
	}
	fuzzDecoder(f, seed,
		func(all []change) (b []byte) {
			for _, c := range all {
				b = c.append(b)
			}
			return b
		},
		func(b []byte) (all []change, err error) {
			err = parseChanges(b, func(c *change) { all = append(all, *c) })
			return all, err
		})
}

func FuzzFrame(f *testing.F) {
	fuzzDecoder(f, frame{marker: 1, owner: 2, progress: 3, body: []byte("body"), changes: []byte("changes")},
		func(f frame) []byte {
			b := append(append(beginFrame(nil), f.body...), f.changes...)
			f.seal(b, len(f.body))
			return b
		},
		func(b []byte) (frame, error) {
			for f := range frames(b, 1) {
				if f.size() == len(b) && f.bodyIsWhole() {
					return f, nil
				}
			}
			return frame{}, ErrDamaged
		})
}

func FuzzSummary(f *testing.F) {
	fuzzDecoder(f, summary{1, rollback.Lineage{}.Restart(1, 0), 2, position{place{3, 4}, 5}, []quorum.Shard{6, 7}},
		func(m summary) []byte { return m.append(nil) }, parseSummary)
}

func FuzzLineage(f *testing.F) {
	fuzzDecoder(f, rollback.Lineage{}.Restart(1, 0).Restart(2, 9),
		func(l rollback.Lineage) []byte { return appendLineage(nil, l) }, parseLineage)
}

// The checksum is added for the fuzzer, which would never get past it.
func FuzzIdentity(f *testing.F) {
	fuzzDecoder(f, identity{diskFormat, 9, "eu \"west\""},
		func(i identity) []byte { b := i.encode(); return b[:len(b)-len(sealIdentity(nil))] },
		func(b []byte) (identity, error) {
			_, _ = parseIdentity(b)
			return parseIdentity(sealIdentity(b))
		})
}
