package update

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/register"
)

func TestAddFollowsRedis(t *testing.T) {
	for _, c := range []struct {
		value   string
		delta   int64
		want    string
		verdict Verdict
	}{
		{"5", -7, "-2", Applied}, {"0", 0, "0", Applied}, {"-1", math.MinInt64 + 1, "-9223372036854775808", Applied},
		{"9223372036854775807", 1, "", Overflow}, {"-2", math.MinInt64 + 1, "", Overflow},
		{"", 1, "", NotANumber}, {"01", 1, "", NotANumber}, {"+1", 1, "", NotANumber}, {" 1", 1, "", NotANumber},
		{"-0", 1, "", NotANumber}, {"1.0", 1, "", NotANumber}, {"9223372036854775808", -1, "", NotANumber},
	} {
		base := register.Version{Tag: register.Tag{Time: 1}, Value: register.Value{Data: []byte(c.value), Expires: 9}}
		next, _, verdict := (&Update{Action: Add, Delta: c.delta}).apply(base, 0, 0)
		if c.verdict != Applied {
			c.want = c.value
		}
		if verdict != c.verdict || string(next.Value.Data) != c.want || next.Value.Expires != 9 {
			t.Errorf("%q + %d = %+v, verdict %d", c.value, c.delta, next, verdict)
		}
	}
}

func FuzzProposal(f *testing.F) {
	t := outcomes{forgotten: 3, pages: []page{{number: 1, newest: 2}}}
	t.record(outcome{id: register.Tag{Time: 4}, tag: register.Tag{Time: 1, RMW: 1}, total: -5})
	t.record(outcome{id: register.Tag{Time: 5}, verdict: Overflow})
	t.record(outcome{id: register.Tag{Time: 6}, tag: register.Tag{Time: 1, RMW: 2}})
	f.Add(encodeProposal(register.Version{Tag: register.Tag{Time: 1, RMW: 2}, Value: valueOf([]byte("7"))}, &t).Data)
	f.Fuzz(func(t *testing.T, data []byte) {
		v, first, ok := decodeProposal(register.Value{Data: data})
		if !ok {
			return
		}
		again, second, ok := decodeProposal(encodeProposal(v, &first))
		if !ok || again.Tag != v.Tag || !slices.Equal(first.recent, second.recent) || first.forgotten != second.forgotten {
			t.Errorf("%v and %+v came back as %v and %+v", v, first, again, second)
		}
	})
}

// Server 1's read finds no record. Server 2 then runs an update, and proposes a later
// state that leaves the new version out, since a quorum holds it. If server 1 adopted that
// state and trusted its read, it would make a second version under the same tag.
func TestASequencerReadsAgainAfterAStateThatItHadNotSeen(t *testing.T) {
	s := newStage()
	s.update(addOne)
	s.answerQuery()
	state := register.Version{Tag: register.Tag{Time: 1, Boot: 2, RMW: 2}, Value: encodeProposal(register.Version{}, &outcomes{})}
	s.hear(3, state, Message{Kind: Promise, Ballot: s.last(Prepare).Tag, Epoch: three.Epoch()})
	if s.last(Propose) != nil {
		t.Fatal("it proposed on the strength of its old read")
	}
	if s.answerQuery(); s.last(Propose) == nil {
		t.Fatal("it never proposed")
	}
}

// Server 2 submitted an update to server 1, and then took over. Its prepare has overtaken the update.
func TestALateSubmissionFromTheSequencerStartsNoBallot(t *testing.T) {
	s := newStage()
	s.hear(2, register.Version{Tag: register.Tag{Time: 6, Boot: 2}}, Message{Kind: Prepare})
	s.hear(2, register.Version{Tag: register.Tag{Time: 5, Boot: 1}}, Message{Kind: Submit, Update: addOne, Timeout: time.Hour})
	if s.last(Prepare) != nil {
		t.Fatal("server 1 has outbid the sequencer")
	}
}

// A rival may replace the sequencer before the next batch of reads is due.
func TestANewSequencerReadsAtOnce(t *testing.T) {
	s := newStage()
	for range 1000 { // the reads that pile up put the next batch off
		s.copy.ReadNow("k", register.HeadStart{}, time.Hour, func(register.Result) {})
	}
	s.copy.Read("k", register.Tag{}, time.Hour, func(register.Result) {})
	s.sent = nil
	if s.update(addOne); s.lastQuery() == nil {
		t.Fatal("the sequencer's read waits for a batch")
	}
}

// Server 1 has proposed, and then hears of a handover. Server 2's vote completes a quorum only
// if it was cast in the same view as server 1's.
func TestAVoteCountsInItsOwnViewAlone(t *testing.T) {
	joint := quorum.View{Current: three.Current, Next: quorum.Config{Number: 2, Members: []quorum.ServerID{1, 2, 4}}}
	for _, votedIn := range []quorum.View{three, joint} {
		s := newStage()
		s.update(addOne)
		s.answerQuery()
		s.hear(2, register.Version{}, Message{Kind: Promise, Ballot: s.last(Prepare).Tag, Epoch: three.Epoch()})
		proposal := s.last(Propose).Tag
		s.copy.SetView(joint, always)
		s.ViewChanged()
		s.timers = nil // or it would propose again
		s.hear(2, register.Version{Tag: proposal}, Message{Kind: Accepted, Epoch: votedIn.Epoch()})
		if chosen := !s.copy.Entry("k").Tag.IsZero(); chosen != !votedIn.Joint() {
			t.Errorf("a vote that was cast in %v: chosen=%v", votedIn, chosen)
		}
	}
}
