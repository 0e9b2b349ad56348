package server

import (
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/clock"
)

func TestASavedTimeComesBack(t *testing.T) {
	for _, want := range []clock.Saved{{}, {Led: true}, {Lag: 998 * time.Millisecond}, {Lag: -998 * time.Millisecond}} {
		want.Time, want.Lead, want.Stopped = time.Hour, time.Minute, time.Second
		claim, err := parseClaim(savedClaim{want.Lead, want.Stopped}.encode())
		got := unpackTime(packTime(want), claim)
		if got.Time = got.Time.Truncate(time.Millisecond); got != want || err != nil {
			t.Errorf("%+v came back as %+v, %v", want, got, err)
		}
	}
}
