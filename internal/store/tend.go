package store

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

// tend does the slow work that nobody waits for: scrubbing, and getting space back.
func (s *Store) tend() {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	go func() {
		select {
		case <-s.stop:
		case <-s.health.failed:
		}
		cancel()
	}()
	ticker := time.NewTicker(s.opts.tick)
	defer ticker.Stop()
	var scrub scrubber
	space := reclaimer{dead: -s.Stats().DiskBytes} // what was there at the start may all be dead
	for tick := 1; ; tick++ {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		// An error has been reported through health, which ends this loop.
		_ = s.read(func() error { return scrub.step(s) })
		_ = s.read(s.tidyPacks)
		if tick%reclaimTicks == 0 {
			_ = s.read(func() error { return space.step(ctx, s) })
		}
	}
}

// scrubber reads every object in turn, so that damage is found while the other
// copies are still good.
type scrubber struct {
	next []byte // the head key to go on from; nil begins a pass
	rest int    // ticks until the next pass
}

func (c *scrubber) step(s *Store) error {
	if c.rest > 0 {
		c.rest--
		return nil
	}
	snapshot := s.db.NewSnapshot()
	defer snapshot.Close()
	heads, err := snapshot.NewIter(&pebble.IterOptions{LowerBound: []byte{headSpace}, UpperBound: []byte{headSpace + 1}})
	if err != nil {
		return err
	}
	heads.SeekGE(c.next)
	for budget := scrubBytesPerTick; budget > 0 && heads.Valid() && err == nil; heads.Next() {
		var size int
		size, err = s.checkObject(snapshot, heads.Key(), heads.Value())
		budget -= max(size, 4<<10) // a small object still costs a block
	}
	if heads.Valid() {
		c.next = bytes.Clone(heads.Key())
	} else {
		c.next, c.rest = nil, scrubRestTicks
	}
	return cmp.Or(err, heads.Close())
}

// checkObject verifies that the value which a head promises is there and whole.
func (s *Store) checkObject(db pebble.Reader, headKey, storedHead []byte) (size int, err error) {
	promised, _, err := parseHead(headKey, storedHead)
	if err != nil {
		return 0, err
	}
	key := append([]byte{valueSpace}, headKey[1:]...)
	switch found, _, err := s.readValue(db, key); {
	case err != nil && !errors.Is(err, errPackGone): // the snapshot has outlived the object
		return 0, err
	case found != promised:
		return 0, because(ErrDamaged, "the value of %q is missing or out of date", key)
	}
	return int(promised.size), nil
}
