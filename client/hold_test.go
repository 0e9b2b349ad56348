package client

import (
	"context"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/frontend/frontendtest"
)

func TestAPutWithNoDeadlineWaitsForAPlaceOnlyForTheUsualTime(t *testing.T) {
	t.Parallel()
	c, err := Dial(t.Context(), frontendtest.NewCluster(t).Add("a").Address)
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	place := c.record.open(aPlace, "{plaza}/")
	place.hold = hold{over: make(chan struct{}), until: time.Now().Add(time.Minute)}
	if _, err := c.Put(t.Context(), "{plaza}/ball", nil); err != nil || time.Now().After(place.hold.until) {
		t.Errorf("the put ended with %v, %v before the hold did", err, time.Until(place.hold.until))
	}
}

func TestAHastyReaderWaitsForNoWiderRead(t *testing.T) {
	p := placeReads{lines: map[string]*placeLine{}}
	p.join("{plaza}/")
	ctx, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
	defer cancel()
	if p.readAsGuest(ctx, "{plaza}/doors/"); p.lines["{plaza}/"].next != nil {
		t.Error("it waited for the next read of the whole place")
	}
}
