package node

import (
	"slices"
	"time"

	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/core/space"
	"github.com/theseus-mem/theseus/internal/core/update"
)

const (
	expiryBatchBytes = 16 << 10 // of one commit, which must fit beside the fullest proposal
	leastExpiryBatch = 16       // fewer objects are as quick with an update each
	mostBatchedValue = 4 << 10  // in a listing, since a batch reads all its values at once
)

// expireInBatches deletes overdue objects of sequenced places, with one update for many of a place. The names must be in order.
// It leaves the objects of a batch that is too small, or has failed, to its caller's next read.
func (c *coordinator) expireInBatches(s *shard, names []string, deadline time.Duration, done func()) (started bool) {
	var batches [][]string
	for len(names) > 0 {
		n, place := 0, space.PlaceOf(names[0])
		for room := expiryBatchBytes; n < len(names) && room > 0 && space.PlaceOf(names[n]) == place; n++ {
			room -= update.Object{Name: names[n]}.Bytes()
		}
		batches, names = append(batches, names[:n]), names[n:]
	}
	if batches = slices.DeleteFunc(batches, func(b []string) bool { return len(b) < leastExpiryBatch }); len(batches) == 0 {
		return false
	}
	each(batches, func(batch []string, done func(register.Status)) {
		c.After(0, func() { // a read's callback must not call into the copy
			if c.cannotExpire(s) {
				done(register.Moved)
				return
			}
			s.Copy().Updates.Update(batch[0], update.NewExpiry(batch), deadline, func(res update.Result) { done(res.Status) })
		})
	}, func(register.Status) { c.After(0, done) })
	return true
}
