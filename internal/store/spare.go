package store

import "github.com/cockroachdb/pebble/v2"

// A server keeps its votes after a rebuild only if it finds every record, its lineage and its
// last commit's state. So each of those has a spare copy, as each head has, at the other end of
// the key order and therefore in another block. Only a rebuild or a salvage reads the spares.
//
// Invariant: a spare is written in the same commit as its original. A wrong spare would fail the rebuild's digest.

func spareOf(key []byte) []byte { return append([]byte{spareSpace}, key...) }

// setTwice writes a key and its spare.
func setTwice(batch *pebble.Batch, key, value []byte) {
	_ = batch.Set(key, value, nil)
	op := batch.SetDeferred(1+len(key), len(value))
	op.Key[0] = spareSpace
	copy(op.Key[1:], key)
	copy(op.Value, value)
	_ = op.Finish()
}

func deleteTwice(batch *pebble.Batch, key []byte) {
	_ = batch.Delete(key, nil)
	_ = batch.Delete(spareOf(key), nil)
}

// lookUpOrSpare is lookUp for a key that has a spare.
func (r *Remains) lookUpOrSpare(key []byte) ([]byte, error) {
	value, err := r.lookUp(key)
	if err == nil {
		return value, nil
	}
	if spare, _ := r.lookUp(spareOf(key)); spare != nil {
		return spare, nil
	}
	return nil, err
}
