package reconfig

import (
	"testing"

	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/register"
)

// restarting is server 3, whose starts have only the record that it has saved.
type restarting struct {
	willing
	saved  Record
	forgot bool
}

func (r *restarting) SaveRecord(record Record) { r.saved = record }
func (r *restarting) Reached(step Step)        { r.forgot = r.forgot || step == Forgot }

func (r *restarting) start() {
	r.stage = &stage{}
	r.Shard = NewShard(3, r, r.saved)
}

// startsAndLearns gives it a floor from a failed round, which is above that of any later one. It starts again after each view.
func startsAndLearns(first quorum.View, hearsay ...quorum.View) *restarting {
	r := &restarting{saved: Record{View: first, Since: 1, LastMember: 1, Horizon: register.Horizon{Floor: 99}}}
	r.start()
	for _, view := range hearsay {
		r.Learn(view)
		r.start()
	}
	return r
}

// hearOfRound plays step 1 of a catch-up, in which the members tell of a round that began in the given configuration.
func (r *restarting) hearOfRound(config uint64) {
	r.CatchUp.Step(CatchUpTerms{})
	asked := last[*Recall](r.told).ID
	for id := range r.View().Others(3) {
		r.hear(id, &Recalled{ID: asked, Horizon: register.Horizon{Floor: 9, Collected: 9, Fence: config + 1}})
	}
	r.CatchUp.Step(CatchUpTerms{})
}

// The round was in configuration 4, which didn't have server 3.
func TestNoSavedViewHidesARoundWithoutTheDisk(t *testing.T) {
	member, without, back := stable(1, 1, 2, 3), stable(4, 1, 2, 4), stable(7, 1, 2, 3)
	for name, r := range map[string]*restarting{
		"two views that name it":    startsAndLearns(member, stable(6, 1, 2, 3), back),
		"the view of the round":     startsAndLearns(member, without),
		"that view before its loss": startsAndLearns(without),
	} {
		r.Learn(back)
		if r.hearOfRound(4); !r.forgot {
			t.Errorf("a disk passes that has saved %s", name)
		}
	}
}

func TestACopyWithoutASeatIsJudgedByTheFenceToo(t *testing.T) {
	votedOut := swapped()
	votedOut.Current.Number = 7
	caughtUp := func() *restarting {
		r := startsAndLearns(stable(1, 1, 2, 3), stable(6, 1, 2, 3), votedOut)
		r.hearOfRound(4)
		r.Wake()
		r.start()
		r.Wake()
		return r
	}
	r := caughtUp()
	if r.Learn(stable(8, 1, 2, 3)); r.Serves() {
		t.Error("a forgotten consent gives the copy a seat")
	}
	r = caughtUp()
	r.Newcomer.Reclaim(func() {})
	if r.hear(1, &Listing{ID: last[*List](r.told).ID, Horizon: register.Horizon{Floor: 9, Collected: 9, Fence: 5}}); r.role != roleRemoved {
		t.Error("the copy may take its seat back from a stand-in")
	}
}

// The copy was woken, and then took part in a round.
func TestACopyThatHasBeenWokenIsNotJudgedByItsPast(t *testing.T) {
	for name, then := range map[string]func(*restarting){
		"nothing":     func(*restarting) {},
		"a view":      func(r *restarting) { r.Learn(stable(5, 1, 2, 3)) },
		"a departure": func(r *restarting) { r.Depart(); r.Learn(stable(5, 1, 2, 3)) },
	} {
		r := startsAndLearns(stable(1, 1, 2, 3), stable(4, 1, 2, 3))
		r.Wake()
		then(r)
		r.start()
		if r.hearOfRound(4); r.forgot {
			t.Errorf("after %s, a sound disk is set aside", name)
		}
	}
}
