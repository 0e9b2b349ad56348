package operate

import (
	"context"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/lab/testutil/bubble"
)

// film is a cluster whose second server drains, and is gone after a second. It may come back later, before gossip lists it.
type film struct {
	*pictures
	began  time.Time
	copies int           // when it goes
	backAt time.Duration // or zero
}

func (f film) Status(ctx context.Context) (client.Status, error) { return f.StatusAt(ctx, "a:1") }

func (f film) StatusAt(_ context.Context, address string) (client.Status, error) {
	status, since := *f.at[address], time.Since(f.began)
	switch {
	case since < time.Second && address == "b:1":
		status.Self.State, status.Self.Copies = api.Leaving, f.copies
	case since < time.Second:
	case address == "a:1":
		status.Servers = status.Servers[:1]
	case f.backAt == 0 || since < f.backAt:
		return client.Status{}, client.ErrUnavailable
	}
	return status, nil
}

func TestADrainedServerThatStartsAgainIsNotClearedForWiping(t *testing.T) {
	for _, copies := range []int{0, 3} {
		for _, backAt := range []time.Duration{0, time.Second, 2 * time.Second} {
			bubble.Test(t, func(t *testing.T) {
				ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
				defer cancel()
				v, err := Operator{film{pair(), time.Now(), copies, backAt}, time.Minute}.Follow(ctx, idB, func(Verdict) {})
				if err != nil || v.CanBe != (backAt == 0) {
					t.Errorf("last seen with %d copies, and back after %v: %+v, %v", copies, backAt, v, err)
				}
			})
		}
	}
}

func TestADrainThatWaitsForAMajorityIsNotFollowedForEver(t *testing.T) {
	for _, handedOn := range []int{2, 3} {
		bubble.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			p := pair()
			self := &p.at["b:1"].Self
			self.State, self.Copies, self.HandedOn = api.Leaving, 3, handedOn
			v, err := Operator{p, time.Minute}.Follow(ctx, idB, func(Verdict) {})
			if stuck := handedOn == 3; v.CanBe || v.Stuck != stuck || (err == nil) != stuck {
				t.Errorf("with %d of 3 copies handed on: %+v, %v", handedOn, v, err)
			}
		})
	}
}
