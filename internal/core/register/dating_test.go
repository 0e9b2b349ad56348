package register

import (
	"slices"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/votelog"
)

// putWithALife begins a write at server 1 of three, and returns its offer.
func putWithALife() (s *stage, offer *Message, result *Result) {
	s, result = newStage(quorum.View{Current: config(1, 1, 2, 3)}), &Result{Status: Moved}
	a := first
	a.TTL = time.Hour
	s.Write("k", Value{Data: []byte("v")}, a, time.Hour, func(r Result) { *result = r })
	return s, s.sent[0], result
}

func (s *stage) lastSent() *Message { return s.sent[len(s.sent)-1] }

func TestOnlyAnOldDateThatIsUncheckedGetsNoVote(t *testing.T) {
	proposal := votelog.Proposal{Tag: Tag{Time: 100, Boot: 1, Seq: 1}, Until: 1000}
	for _, kind := range []Kind{Offer, Query} {
		for _, c := range []struct {
			age   time.Duration
			flags Flags
			votes bool
		}{{time.Second, Unchecked, true}, {2 * time.Second, 0, true}, {2 * time.Second, Unchecked, false}} {
			s := newStage(quorum.View{Current: config(1, 1, 2, 3)})
			s.elapsed = uint64(c.age.Microseconds())
			s.hear(2, Message{Kind: kind, Flags: c.flags, Round: 7, Tag: proposal.Tag, TagProposal: &proposal, Base: 1, ConfigRange: always})
			voted := s.Log.Report(proposal.Tag.WriteID(), 0).Voted == proposal
			declined := slices.ContainsFunc(s.sent, func(m *Message) bool { return m.Flags&Unchecked != 0 })
			if voted != c.votes || declined == c.votes {
				t.Errorf("%v %+v: voted: %t; declined: %t", kind, c, voted, declined)
			}
		}
	}
}

func TestADateThatWasOnlyLateIsProposedAgain(t *testing.T) {
	for _, kind := range []Kind{Refuse, Answer} {
		s, offer, result := putWithALife()
		s.hear(2, Message{Kind: kind, Flags: Unchecked, Round: offer.Round, ConfigRange: always})
		again := s.lastSent()
		if again.Kind != Query || again.Flags&Unchecked != 0 || *again.TagProposal != *offer.TagProposal || !s.Entry("k").Tag.IsZero() {
			t.Fatalf("after a %v with no vote it has sent %v, and stored %v", kind, again, s.Entry("k").Tag)
		}
		if r := s.Log.Report(first.ID, first.Born); !r.Complete || r.Voted != *offer.TagProposal {
			t.Errorf("its report is %+v", r)
		}
		s.hear(2, Message{Kind: Answer, Round: again.Round, ConfigRange: always})
		if s.hear(2, Message{Kind: Holds, Held: offer.Tag, ConfigRange: always}); result.Status != OK || result.Version.Tag != offer.Tag {
			t.Errorf("the write has ended with %+v", *result)
		}
	}
}

func TestADateThatAPeerDeniesIsGivenUp(t *testing.T) {
	for kind, want := range map[Kind]Status{Refuse: Expired, Answer: Unknown} { // an Answer leaves the offer open
		s, offer, result := putWithALife()
		s.overtaken++
		s.hear(2, Message{Kind: kind, Flags: Unchecked, Round: offer.Round, ConfigRange: always})
		if result.Status != want || !result.Version.Tag.IsZero() || s.lastSent() != offer {
			t.Errorf("after a %v the write has ended with %+v, and sent %v", kind, *result, s.lastSent())
		}
	}
}

func TestAnUncheckedDateIsForgottenAcrossRestartsAndDepartures(t *testing.T) {
	for _, checked := range []bool{false, true} {
		s, offer, _ := putWithALife()
		if checked {
			s.hear(3, Message{Kind: Answer, Flags: Unchecked, Round: offer.Round, ConfigRange: always})
		}
		restarted := votelog.New(&stage{})
		restarted.Restore(s.kept, 0)
		for _, l := range []*votelog.Log{s.Log, restarted} {
			if r := l.Report(first.ID, first.Born); r.Complete != checked || r.Voted.Tag.IsZero() == checked {
				t.Errorf("checked: %t; the report is %+v", checked, r)
			}
		}
		if final := s.Log.Final(1); len(final.Entries) == 1 != checked || final.Forgotten < offer.Tag.Time != checked {
			t.Errorf("checked: %t; the log that is handed on is %+v", checked, final)
		}
	}
}

// The offer was with server 2, which has died. The retry can do without that one, but not without this one's vote too.
func TestARetryChecksTheDateOfAnAttemptThatHasEnded(t *testing.T) {
	for _, stopped := range []bool{false, true} {
		for _, retriesHere := range []bool{false, true} {
			s, offer, _ := putWithALife()
			s.GiveUpWrites()
			if stopped {
				s.overtaken++
			}
			retry := first
			retry.From, retry.Until, retry.TTL, retry.Overtaken = first.Until, 2*first.Until, time.Hour, s.overtaken
			adopts := false
			if retriesHere {
				s.Write("k", Value{Data: []byte("v")}, retry, time.Hour, func(Result) {})
				op := s.objects.find("k").open[len(s.objects.find("k").open)-1]
				op.inquiry().Add(1, Tag{}, s.Log.Report(first.ID, first.Born)) // its own report comes first
				s.hear(3, Message{Kind: Answer, Round: op.round, Report: &votelog.Report{Complete: true}, ConfigRange: always})
				adopts = op.write.tagProposal.Tag == offer.Tag
			} else {
				s.hear(3, Message{Kind: Query, Round: 7, Inquiry: &retry, ConfigRange: always})
				report := s.lastSent().Report
				adopts = report.Complete && report.Voted.Tag == offer.Tag
			}
			if adopts == stopped {
				t.Errorf("stopped: %t; the retry is here: %t; it can adopt the guess: %t", stopped, retriesHere, adopts)
			}
		}
	}
}
