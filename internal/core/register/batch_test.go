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
