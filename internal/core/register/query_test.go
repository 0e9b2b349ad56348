package register

import (
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/quorum"
)

// In these scripts servers 4 and 5 take the seats of 2 and 3, while server 1 reads.
var joint = quorum.View{Current: config(1, 1, 2, 3), Next: config(2, 1, 4, 5)}

// beginRead returns a function that has a server answer the read, and one that says whether the read has ended.
func (s *stage) beginRead() (answer func(quorum.ServerID), ended func() bool) {
	done := false
	s.Read("k", Tag{}, time.Hour, func(Result) { done = true })
	round := s.sent[0].Round
	return func(id quorum.ServerID) { s.hear(id, Message{Kind: Answer, Round: round, ConfigRange: always}) }, func() bool { return done }
}

// The others may have installed the successor, and finished a write that only servers 4 and 5 hold.
func TestAQueryInAJointViewNeedsBothMajorities(t *testing.T) {
	answer, ended := newStage(joint).beginRead()
	if answer(2); ended() {
		t.Fatal("the read ended on the word of the old configuration")
	}
	if answer(4); !ended() {
		t.Fatal("the read has both majorities, and goes on")
	}
}

// Server 4 answers before it is filled, so only servers 2 and 3 may know the latest write.
func TestAQueryThatOutlivesAHandoverStillNeedsTheOldMajority(t *testing.T) {
	s := newStage(joint)
	answer, ended := s.beginRead()
	answer(4)
	s.SetView(quorum.View{Current: joint.Next}, always)
	if answer(4); ended() {
		t.Fatal("the read ended on an answer from before the fill")
	}
	if answer(2); !ended() {
		t.Fatal("the read has both majorities, and goes on")
	}
}

// The old members may install the successor at any moment, and a query of that could then miss what the read has returned.
func TestAReadInAJointViewWritesBackToBothMajorities(t *testing.T) {
	s, tag := newStage(joint), Tag{Time: 5}
	s.Restore(Entry{Name: "k", Tag: tag, Deleted: true})
	answer, ended := s.beginRead()
	answer(2)
	answer(4)
	if s.hear(2, Message{Kind: Holds, Held: tag, ConfigRange: always}); ended() {
		t.Fatal("the read returned a version that only one member of the successor holds")
	}
	if s.hear(4, Message{Kind: Holds, Held: tag, ConfigRange: always}); !ended() {
		t.Fatal("both majorities hold the version, and the read goes on")
	}
}
