package rollback

import (
	"slices"
	"testing"
)

func TestRecoveriesAreRivalsOnlyIfEachLacksOneInTheSameSpace(t *testing.T) {
	first, second, other := Recovery{Top: 1, ID: 1, Spaces: 1}, Recovery{Top: 5, ID: 2, Spaces: 1}, Recovery{Top: 3, ID: 3, Spaces: 3}
	elsewhere := Recovery{Top: 9, ID: 4, Spaces: SpaceBit(2)}
	var long Recoveries
	for i := range uint64(MaxRecoveries + 1) {
		long = long.With(Recovery{Top: 2 + i, Spaces: 1})
	}
	for name, c := range map[string]struct {
		a, b             Recoveries
		include, rivalry bool
	}{
		"an earlier release":      {Recoveries{first}, nil, true, false},
		"a sleeper":               {Recoveries{first, second}, Recoveries{first}, true, false},
		"a forgotten recovery":    {Recoveries{first, second}, Recoveries{first, other}, false, true},
		"different spaces":        {Recoveries{first, second}, Recoveries{first, elsewhere}, false, false},
		"beyond the bound":        {long, Recoveries{first}, true, false},
		"a rival within the same": {long, Recoveries{first, second}, false, true},
	} {
		if c.a.Include(c.b) != c.include || c.a.Rivals(c.b) != c.rivalry || c.b.Rivals(c.a) != c.rivalry {
			t.Errorf("%s: includes %v, and rivals %v", name, c.a.Include(c.b), c.a.Rivals(c.b))
		}
		if both := c.a.With(c.b...); !both.Include(c.a) || !both.Include(c.b) || len(both) > MaxRecoveries {
			t.Errorf("%s: together they are %v", name, both)
		}
	}
	wide := Recoveries{first, other}
	word := wide.WayOut(Recoveries{first, second})
	if left := wide.Without(word.Spaces); word != (Word{other.ID, other.Spaces}) || !wide.Heed(word) || left.Heed(word) || left.Floor(1) != 0 ||
		left.Rivals(Recoveries{first, second}) || (Recoveries{first, second}).Heed(word) {
		t.Errorf("the word %v leaves %v", word, left)
	}
	if floor := (Recoveries{first, other, second, elsewhere}).Floor(1); floor != other.Top {
		t.Errorf("space 1 must leap above %d", floor)
	}
}

// The other side may have served space 0 throughout, with no need of a recovery.
func TestASideGivesUpEveryRecoveryThatTheOtherLacks(t *testing.T) {
	shared := Recovery{Top: 1, ID: 1, Spaces: SpaceBit(2)}
	own := Recoveries{shared, {Top: 2, ID: 2, Spaces: SpaceBit(0) | SpaceBit(1)}}
	other := Recoveries{shared, {Top: 3, ID: 3, Spaces: SpaceBit(1) | SpaceBit(3)}}
	word := own.WayOut(other)
	if left := own.Without(word.Spaces); word.Recovery != 2 || !slices.Equal(left, Recoveries{shared}) {
		t.Errorf("the word %v leaves %v", word, left)
	}
}

func TestSpacesClashIfEachSideHasMadeOne(t *testing.T) {
	own := Side{SpaceIDs: []uint32{11, 13, 15}}
	for name, c := range map[string]struct {
		earlier int
		ids     []uint32
		clash   bool
	}{
		"only this side has made one": {0, []uint32{11, 13}, false},
		"only the other has":          {1, []uint32{13, 15, 17}, false},
		"each has":                    {0, []uint32{11, 13, 17}, true},
		"the other has made many":     {2, []uint32{17, 19}, true},
	} {
		if other := (Side{SpaceIDs: c.ids, EarlierSpaces: c.earlier}); own.Clashes(other) != c.clash || other.Clashes(own) != c.clash {
			t.Errorf("%s: they clash: %t", name, !c.clash)
		}
	}
}
