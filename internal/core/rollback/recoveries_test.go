package rollback

import "testing"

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
	if left := wide.Without(word.Spaces); word != (Word{other.ID, 1}) || !wide.Heed(word) || left.Heed(word) || left.Floor(1) != other.Top ||
		left.Rivals(Recoveries{first, second}) || (Recoveries{first, second}).Heed(word) {
		t.Errorf("the word %v leaves %v", word, left)
	}
	if floor := (Recoveries{first, other, second, elsewhere}).Floor(1); floor != other.Top {
		t.Errorf("space 1 must leap above %d", floor)
	}
}

func TestSpacesThatClashPutEveryRecoveryAtIssue(t *testing.T) {
	shared := Recovery{Top: 1, ID: 1, Spaces: SpaceBit(2)}
	own := Side{Recoveries: Recoveries{shared, {Top: 2, ID: 2, Spaces: SpaceBit(0) | SpaceBit(1)}}, SpaceIDs: []uint32{11, 13, 15}}
	for name, c := range map[string]struct {
		earlier int
		ids     []uint32
		spaces  uint64
	}{
		"only this side has made one": {0, []uint32{11, 13}, SpaceBit(1)},
		"only the other has":          {1, []uint32{13, 15, 17}, SpaceBit(1)},
		"each has":                    {0, []uint32{11, 13, 17}, SpaceBit(0) | SpaceBit(1)},
		"the other has made many":     {2, []uint32{17, 19}, SpaceBit(0) | SpaceBit(1)},
	} {
		other := Side{Recoveries: Recoveries{shared, {Top: 3, ID: 3, Spaces: SpaceBit(1)}}, SpaceIDs: c.ids, EarlierSpaces: c.earlier}
		if word := own.WayOut(other); word != (Word{2, c.spaces}) || own.Clashes(other) != other.Clashes(own) {
			t.Errorf("%s: the word is %v", name, word)
		}
	}
}
