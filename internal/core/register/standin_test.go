package register

import (
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/quorum"
)

func TestAReadThroughADistantStandInTakesOneRoundTrip(t *testing.T) {
	members, tag := config(2, 1, 2, 5), Tag{Time: 5}
	members.StandIns = []quorum.StandIn{{ID: 2, For: 9}}
	s := newStage(quorum.View{Current: members})
	s.distance = 40 * time.Millisecond
	s.Keep("k", Version{tag, Value{Data: []byte("v")}})
	s.syncs[0]()
	s.syncs = nil

	var read Tag
	s.Read("k", Tag{}, time.Hour, func(res Result) { read = res.Version.Tag })
	if !s.said(Query) || !s.said(Store) {
		t.Fatal("the value didn't leave with the query")
	}
	round := s.sent[0].Round
	s.sent = nil
	s.hear(2, Message{Kind: Answer, Round: round, ConfigRange: always})
	if read == tag {
		t.Fatal("the read returned a version that only one member holds")
	}
	if s.hear(2, Message{Kind: Holds, Held: tag, ConfigRange: always}); read != tag || len(s.sent) > 0 {
		t.Fatalf("the read returned %v, after %d more messages", read, len(s.sent))
	}

	o := s.objects.find("k")
	*o.peer(2), o.reads = peer{id: 2}, batch{} // as after a rest
	if s.Read("k", Tag{}, time.Hour, func(Result) {}); !s.said(Query) || s.said(Store) {
		t.Fatal("a later read didn't send its query alone")
	}
}

func TestOnlyAReadOfASoundValueSendsItAhead(t *testing.T) {
	members, tag := config(2, 1, 2, 5), Tag{Time: 5}
	members.StandIns = []quorum.StandIn{{ID: 2, For: 9}}
	s := newStage(quorum.View{Current: members})
	s.distance = 40 * time.Millisecond
	s.Keep("k", Version{tag, Value{Data: []byte("v")}})
	s.syncs[0]()
	s.MarkDamaged("k", tag)
	for _, name := range []string{"k", "absent"} {
		if s.Read(name, Tag{}, time.Hour, func(Result) {}); s.said(Store) || len(s.sentAhead) > 0 {
			t.Errorf("%s was sent ahead", name)
		}
	}
}

func TestAReadGoesRoundAStandInThatIsOnlyALittleNearer(t *testing.T) {
	members := config(2, 1, 2, 3)
	members.StandIns = []quorum.StandIn{{ID: 2, For: 9}}
	s := newStage(quorum.View{Current: members})
	s.distance = 40 * time.Millisecond
	s.Keep("k", Version{Tag{Time: 5}, Value{Data: []byte("v")}})
	s.syncs[0]()
	if s.Read("k", Tag{}, time.Hour, func(Result) {}); !s.said(Query) || s.said(Store) {
		t.Error("the read sent its value to the stand-in, where a query to the other member would have done")
	}
}
