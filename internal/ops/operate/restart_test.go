package operate

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"
)

// napping is a cluster that doesn't list its second server, which may wake when the first restarts.
type napping struct {
	*pictures
	wakes bool
}

func (n napping) Restart(ctx context.Context, id string) error {
	for _, status := range n.at {
		if status.Self.ID == id {
			status.Self.Boot++
		}
	}
	if n.wakes {
		n.at["a:1"].Servers = n.at["b:1"].Servers
	}
	return n.pictures.Restart(ctx, id)
}

func TestARollRestartsOrNamesAServerThatSeemedToHaveLeft(t *testing.T) {
	for _, wakes := range []bool{true, false} {
		p := pair()
		p.at["a:1"].Servers = p.at["a:1"].Servers[:1]
		err := Operator{napping{p, wakes}, time.Minute}.Roll(t.Context(), []string{idB, idA}, time.Minute, func(string) {})
		skipped, _ := errors.AsType[Skipped](err)
		if !slices.Equal(append(p.restarted, skipped.Gone...), []string{idA, idB}) || wakes != (err == nil) {
			t.Errorf("wakes=%v: restarted %v, %v", wakes, p.restarted, err)
		}
	}
}

func TestARollThatFailsSaysWhetherItHasRestartedAnything(t *testing.T) {
	for _, short := range []bool{true, false} {
		p := pair() // whose servers never come back
		if short {
			p.at["b:1"].Degraded = []int{3}
		}
		err := Operator{p, time.Minute}.Roll(t.Context(), []string{idA}, 500*time.Millisecond, func(string) {})
		if _, begun := errors.AsType[Stopped](err); err == nil || begun != (len(p.restarted) > 0) || short && begun {
			t.Errorf("short=%v: restarted %v, and ended with %#v", short, p.restarted, err)
		}
	}
}
