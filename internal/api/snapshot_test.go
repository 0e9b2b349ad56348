package api

import (
	"fmt"
	"testing"
)

// Between the two pages, a transaction moves an object from the first to the second.
func TestAnObjectThatMovesBetweenPagesCountsOnce(t *testing.T) {
	first := Receipt{After: "y", Cursor: Cursor{Log: 1, Next: 1}}
	for i := range MaxPlaceObjects {
		first.Objects = append(first.Objects, Object{Name: fmt.Sprint(i), Version: Version{1}})
	}
	moved, later := Object{Name: "z", Version: Version{2}}, Cursor{Log: 1, Next: 2}
	answers := []Receipt{first, {Objects: []Object{moved}, Cursor: later}, {Objects: []Object{{Name: "0", Version: Version{2}, Deleted: true}, moved}, Cursor: later}}
	PlaceReader{
		Do: func(_ Request, done func(Result)) {
			next := answers[0]
			answers = answers[1:]
			done(Result{Receipt: &next})
		},
		Admit: func(s *PlaceState) error {
			if s.TooLarge() {
				return ErrPlaceTooLarge
			}
			return nil
		},
	}.Read(func(s *PlaceState, err error) {
		if err != nil || len(s.Objects) != MaxPlaceObjects {
			t.Errorf("the reading ended with %v", err)
		}
	})
}
