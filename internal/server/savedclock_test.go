package server

import (
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/clock"
)

func TestASavedTimeComesBack(t *testing.T) {
	for _, want := range []clock.Saved{{}, {Led: true}, {LeftOut: time.Minute, Stepped: true}, {Lag: 998 * time.Millisecond}, {Lag: -998 * time.Millisecond}} {
		want.Time, want.Lead, want.Stopped = time.Hour, time.Minute, time.Second
		claim, err := parseClaim(claimOf(want).encode())
		got := unpackTime(packTime(want), claim)
		if got.Time = got.Time.Truncate(time.Millisecond); got != want || err != nil {
			t.Errorf("%+v came back as %+v, %v", want, got, err)
		}
	}
}

func TestAClaimIsReadWithItsWordsOrWithout(t *testing.T) {
	for saved, want := range map[string]savedClaim{"-5 7": {lead: -5, stopped: 7}, "1 2 3": {lead: 1, stopped: 2, words: 3}} {
		if got, err := parseClaim([]byte(saved)); got != want || err != nil {
			t.Errorf("%q is read as %+v: %v", saved, got, err)
		}
	}
}
