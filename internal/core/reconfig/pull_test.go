package reconfig

import (
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/background"
	"github.com/theseus-mem/theseus/internal/core/health"
	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/register"
)

func (s *stage) Pace(f func() background.Work) { f() }

// Two small objects are listed and fetched together, but the first has grown and fills the answer.
func TestAPullAsksAgainForWhatDidNotFit(t *testing.T) {
	s, done := newStage(1, stable(1, 1, 2, 3), ghost), false
	s.Puller.pull(&pull{from: 2, gather: &gather{}, done: func(bool) { done = true }})
	id, tag := last[*List](s.told).ID, register.Tag{Time: 5}
	s.hear(2, &Listing{ID: id, Entries: []register.Entry{{Name: "a", Tag: tag, Size: 1}, {Name: "b", Tag: tag, Size: 1}}})
	asked := last[*Fetch](s.told).Entries

	s.hear(2, &Values{ID: id, Objects: []Object{{"a", register.Version{Tag: tag}}}, Again: asked[1:]})
	if again := last[*Fetch](s.told).Entries; done || len(again) != 1 || again[0].Name != "b" {
		t.Fatalf("done is %v, and the last fetch was of %v", done, again)
	}
	s.hear(2, &Values{ID: id, Objects: []Object{{"b", register.Version{Tag: tag}}}})
	if !done {
		t.Fatal("the pull has everything, and goes on")
	}
}

// slowStage is a stage whose pacer lets nothing through by itself.
type slowStage struct {
	*stage
	queue []func() background.Work
}

func (s *slowStage) LoadMany([]string, func([]register.Version)) {}

func (s *slowStage) Pace(f func() background.Work) { s.queue = append(s.queue, f) }

// A value arrives by another way while its chunk waits for the pacer.
func TestAPullDoesNotPayForWhatHasArrivedMeanwhile(t *testing.T) {
	s, done := newStage(1, stable(1, 1, 2, 3), ghost), false
	pacer := &slowStage{stage: s}
	s.host = pacer
	s.Puller.pull(&pull{from: 2, gather: &gather{paced: true}, done: func(bool) { done = true }})
	tag := register.Tag{Time: 5}
	s.hear(2, &Listing{ID: last[*List](s.told).ID, Entries: []register.Entry{{Name: "a", Tag: tag, Size: 1}}})
	s.runFor(s.Peer(2).Timeout)

	s.Copy().Keep("a", register.Version{Tag: tag})
	charged := pacer.queue[0]() != background.Work{}
	if s.runFor(0); charged || last[*Fetch](s.told) != nil || !done {
		t.Fatalf("charged=%v done=%v, and it has asked for %v", charged, done, last[*Fetch](s.told))
	}
}

func TestASourceDoesNotPayForAValueThatItCannotSend(t *testing.T) {
	s := newStage(1, stable(1, 1, 2, 3), ghost)
	pacer := &slowStage{stage: s}
	s.host = pacer
	tag := register.Tag{Time: 5}
	s.Copy().Keep("damaged", register.Version{Tag: tag, Value: register.Value{Data: make([]byte, 100)}})
	s.Copy().Keep("sound", register.Version{Tag: tag, Value: register.Value{Data: make([]byte, 7)}})
	s.runFor(0)
	s.Copy().MarkDamaged("damaged", tag)

	s.hear(2, &Fetch{Paced: true, Entries: []register.Entry{{Name: "damaged", Tag: tag}, {Name: "sound", Tag: tag}}})
	if paid := pacer.queue[0]().Bytes; paid != 7 {
		t.Fatalf("it pays for %d bytes, and can send 7", paid)
	}
}

// downStage is a stage on which member 2 is down.
type downStage struct{ *stage }

func (downStage) Peer(id quorum.ServerID) health.Peer { return health.Peer{Down: id == 2} }

// A pull's slack grows while its source is overloaded. That is no reason to wait for one that has died.
func TestAPullHasNoSlackForADeadSource(t *testing.T) {
	for source, waits := range map[quorum.ServerID]bool{2: false, 3: true} {
		s, ended := newStage(4, stable(1, 1, 2, 3), ghost), false
		s.host = downStage{s}
		p := &pull{from: source, gather: &gather{}, done: func(bool) { ended = true }}
		s.Puller.pull(p)
		p.slack = time.Hour
		if s.runFor(time.Minute); ended == waits {
			t.Errorf("the pull from member %d has ended: %v", source, ended)
		}
	}
}
