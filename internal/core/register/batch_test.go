package register

import (
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/tags"
)

// A client keeps a write ahead of its own unknown one by its Born, which may be ahead of the coordinator's clock.
func TestABatchsTagIsNoEarlierThanAnyOfItsWrites(t *testing.T) {
	s := newStage(quorum.View{Current: config(1, 1, 2, 3)})
	o := s.activate("k")
	o.writes.freeAt = time.Hour
	s.Write("k", Value{Deleted: true}, Attempt{ID: tags.NewWriteID(1, 2), Born: 500, Until: 900}, time.Hour, func(Result) {})
	s.Write("k", Value{Deleted: true}, first, time.Hour, func(Result) {})
	s.launch(&o.writes)
	if tag := s.sent[0].Tag; tag.Time < 500 {
		t.Errorf("a write that was born at 500 shares the tag %v", tag)
	}
}

// The batch's tag would be a second one for the retry's value, which may have been read under its first.
func TestARetryJoinsNoBatch(t *testing.T) {
	c := newCast(t, 1, 2, 3)
	c.copies[2].near = 3
	c.write(2, "v", first)
	c.among(2, 3)
	stored := c.copies[2].Entry("k").Tag

	coordinator := c.copies[3]
	o := coordinator.activate("k")
	o.writes.freeAt = time.Hour
	c.write(3, "h", Attempt{ID: rival.ID, Born: rival.Born, Until: retry.Until + 1})
	retried := c.write(3, "v", retry)
	c.among(1, 2, 3)
	coordinator.launch(&o.writes)
	if c.among(1, 2, 3); retried.Result == nil || retried.Version.Tag != stored {
		t.Fatalf("v was stored as %v, and its retry has ended as %+v", stored, retried.Result)
	}
}
