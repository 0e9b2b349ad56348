package resp

import (
	"testing"

	"github.com/theseus-mem/theseus/internal/api"
)

func TestASlowSubscriberHearsOfAKeyThatHasComeAndGone(t *testing.T) {
	f, collected := &keyFeed{key: "x"}, &api.Result{Err: api.ErrNotFound}
	f.note(collected)
	if changes, err := f.next(); len(changes) != 0 || err != nil {
		t.Fatalf("the first state gave %v, %v", changes, err)
	}
	f.note(&api.Result{Version: api.Version{1}})
	f.note(&api.Result{Err: api.ErrNotFound, Version: api.Version{2}})
	f.note(collected)
	if changes, err := f.next(); len(changes) != 1 || err != nil {
		t.Errorf("a write and a delete gave %v, %v", changes, err)
	}
}
