package client

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/lab/testutil/bubble"
)

// strandedOwner owns an object through a client that has no server. With a rejection, its calls fail at once.
func strandedOwner(t *testing.T, ttl time.Duration, rejection error) *Ownership {
	c := &Client{session: &session{life: t.Context(), rejected: rejection, turns: order{queues: map[string]*queue{}, record: new(record)}}}
	o := &Ownership{client: c, name: "ball", ttl: ttl, lock: Version{1}, renewed: time.Now(), ended: make(chan struct{}), wake: make(chan struct{}, 1), locking: make(chan struct{}, 1)}
	o.held, o.end = context.WithCancel(c.life)
	go o.keep()
	return o
}

func TestAnOwnerHearsOfItsLossBeforeItsLockCanGo(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		began := time.Now()
		if <-strandedOwner(t, time.Minute, ErrUnauthenticated).Lost(); time.Since(began) != time.Minute {
			t.Errorf("a lock of a minute was reported lost after %v", time.Since(began))
		}
	})
}

func TestAnOwnersPutHasTheDefaultDeadline(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		began := time.Now()
		err := strandedOwner(t, time.Hour, nil).Put(context.Background(), nil)
		if !errors.Is(err, ErrUnknown) && !errors.Is(err, ErrUnavailable) || time.Since(began) != defaultTimeout {
			t.Errorf("after %v it ended with %v", time.Since(began), err)
		}
	})
}
