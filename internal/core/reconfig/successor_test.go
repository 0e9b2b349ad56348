package reconfig

import (
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/core/timing"
)

// newSuccessor is server 4, installed in place of server 3 before it has filled. It has asked both members in vain, and then the leaver.
func newSuccessor(t *testing.T) *ailing {
	s := newAiling(4, Record{View: stable(1, 1, 2, 3), Since: 2, Consent: []quorum.ServerID{1, 2, 4}})
	s.Learn(stable(2, 1, 2, 4))
	if s.runFor(2*timing.Retry + timing.Resend + timing.Tick); len(s.lists) != 3 {
		t.Fatalf("it has asked only %v", s.lists)
	}
	return s
}

func newLeaver() *ailing {
	s := newAiling(3, Record{View: stable(1, 1, 2, 3), Since: 1})
	s.Learn(stable(2, 1, 2, 4))
	return s
}

// answerRounds has the members answer a leaver's questions for a while.
func (s *ailing) answerRounds(d time.Duration, answers map[quorum.ServerID]Message) {
	for end := s.now + d; s.now < end && s.role != roleRetiring; s.runFor(timing.Tick) {
		for _, id := range s.View().Members() {
			if m, ok := answers[id]; ok {
				s.hear(id, m)
			}
		}
	}
}

var saysInstalled, saysBehind = &IsInstalled{}, &IsInstalled{Behind: true}

func TestASuccessorThatIsBehindTakesNoPartInTombstoneGC(t *testing.T) {
	s := newSuccessor(t)
	if s.hear(1, &Hold{ID: 7}); last[*Holding](s.told) != nil {
		t.Fatal("it holds tombstones, and may yet pull what they have deleted")
	}
	s.hear(3, &Listing{ID: s.lists[3]})
	if s.hear(1, &Hold{ID: 7}); last[*Holding](s.told) == nil {
		t.Fatal("it has caught up, and still refuses")
	}
}

func TestASuccessorThatHasCaughtUpTakesNothingFromItsLeaver(t *testing.T) {
	s := newSuccessor(t)
	s.hear(1, &Listing{ID: s.lists[1]})
	s.hear(3, &Listing{ID: s.lists[3], Entries: []register.Entry{{Name: "k", Tag: version(9).Tag}}})
	if s.successor.behind() || last[*Fetch](s.told) != nil {
		t.Fatalf("behind is %v, and it has sent %v", s.successor.behind(), last[*Fetch](s.told))
	}
}

func TestOnlyACopyThatLeftWithAVoteAnswersASuccessor(t *testing.T) {
	s := newLeaver()
	if s.hear(4, &List{Predecessor: 3}); last[*Listing](s.told) == nil {
		t.Fatal("the leaver doesn't answer")
	}
	s = &ailing{willing: willing{&stage{}}, lists: map[quorum.ServerID]uint64{}}
	s.Shard = NewShard(3, s, Record{View: stable(1, 1, 2, 3), Since: 1})
	s.Learn(stable(2, 1, 2, 4))
	s.Wake()
	if s.hear(4, &List{Predecessor: 3}); last[*Listing](s.told) != nil {
		t.Fatal("a disk that may be from before a tombstone GC answers")
	}
}

func TestALeaversWaitForItsSuccessorIsBounded(t *testing.T) {
	for limit, answers := range map[time.Duration]map[quorum.ServerID]Message{
		timing.SilentSuccessor: {1: saysInstalled, 2: saysInstalled},
		timing.Notice:          {1: saysInstalled, 2: saysInstalled, 4: saysBehind},
	} {
		s := newLeaver()
		if s.answerRounds(limit-timing.Resend, answers); s.role == roleRetiring {
			t.Fatalf("it has waited only %v of %v", s.now, limit)
		}
		if s.answerRounds(2*timing.Resend, answers); s.role != roleRetiring {
			t.Fatalf("it waits for longer than %v", limit)
		}
	}
}

// The members are lost during the wait, and the successor then restarts, and no longer knows that it is behind.
func TestALeaverIsNotReleasedByAnswersFromBeforeItsWait(t *testing.T) {
	s := newLeaver()
	s.answerRounds(timing.Resend, map[quorum.ServerID]Message{1: saysInstalled, 2: saysInstalled})
	s.answerRounds(timing.Resend, map[quorum.ServerID]Message{4: saysBehind})
	if s.hear(4, saysInstalled); s.role == roleRetiring {
		t.Fatal("it drops what may be the last copy")
	}
}

type fullDisk struct{ *ailing }

func (fullDisk) DiskFull() bool { return true }

func TestAFullSuccessorIsBehindForAsLongAsItsLeaverWaits(t *testing.T) {
	s := &ailing{willing: willing{&stage{}}, lists: map[quorum.ServerID]uint64{}}
	s.Shard = NewShard(4, fullDisk{s}, Record{View: stable(1, 1, 2, 3), Since: 2, Consent: []quorum.ServerID{1, 2, 4}})
	s.Wake()
	s.Learn(stable(2, 1, 2, 4))
	if s.runFor(timing.Notice); !s.successor.behind() || len(s.lists) != 3 {
		t.Fatalf("behind is %v, and it has asked %v", s.successor.behind(), s.lists)
	}
	if s.runFor(timing.Notice); s.successor.behind() {
		t.Fatal("it keeps tombstone GC from making room")
	}
}

func TestASuccessorAsksOnForAValueThatItsSourceCannotRead(t *testing.T) {
	s := newSuccessor(t)
	missed := []register.Entry{{Name: "k", Tag: version(9).Tag}}
	s.hear(1, &Listing{ID: s.lists[1], Entries: missed})
	s.hear(1, &Unreadable{ID: s.lists[1], Entries: missed})
	if s.runFor(0); !s.successor.behind() {
		t.Fatal("it releases the leaver, which may be able to read the value")
	}
	s.hear(3, &Listing{ID: s.lists[3], Entries: missed})
	s.hear(3, &Values{ID: s.lists[3], Objects: []Object{{Name: "k", Version: version(9)}}})
	if s.runFor(0); s.successor.behind() || s.Copy().Entry("k").Tag != missed[0].Tag {
		t.Fatalf("behind is %v, and it has %v", s.successor.behind(), s.Copy().Entry("k"))
	}
}
