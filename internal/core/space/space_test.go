package space

import (
	"strings"
	"testing"
)

func TestSplitUndoesQualify(t *testing.T) {
	for _, space := range []string{"", "a", "eu-west_1"} {
		for _, name := range []string{"", "x", "{plaza}/a", "a\x00b"} {
			if gotSpace, gotName := Split(Qualify(space, name)); gotSpace != space || gotName != name {
				t.Errorf("%q in %q came back as %q in %q", name, space, gotName, gotSpace)
			}
		}
	}
	if got := Qualify(Default, "x"); got != "x" {
		t.Errorf("a name in the default space became %q", got)
	}
}

// Otherwise an object of the default space would have a second name.
func TestAQualifierThatNamesNoSpaceIsNotTakenOff(t *testing.T) {
	for _, bad := range []string{Prefix, Prefix + "eu", Prefix + separator + "x"} {
		if space, name := Split(bad); space != "" || name != bad {
			t.Errorf("%q was split into %q and %q", bad, space, name)
		}
	}
}

func TestCheck(t *testing.T) {
	for _, good := range []Space{
		{Name: "a", Shards: 1},
		{Name: strings.Repeat("a", MaxName), Shards: MaxShards, Home: "eu", Survive: Region, Transactions: true},
	} {
		if err := good.Check(); err != nil {
			t.Error(err)
		}
	}
	bad := []Space{
		{Name: "a"}, {Name: "a", Shards: MaxShards + 1}, {Name: "a", Shards: 1, Home: "eu"},
		{Name: "a", Shards: 1, Survive: Zone}, {Name: "a", Shards: 1, Home: "eu", Survive: "planet"},
	}
	for _, name := range []string{"", Default, "7", "-a", "A", "a b", "a/b", "a{b}", "a\x00", "é", strings.Repeat("a", MaxName+1)} {
		bad = append(bad, Space{Name: name, Shards: 1})
	}
	for _, s := range bad {
		if s.Check() == nil {
			t.Errorf("%#v passed", s)
		}
	}
}

func TestTableFindsSpacesByNameAndByShard(t *testing.T) {
	table := NewTable(Space{Shards: 2}, Space{Name: "a", Shards: 1}, Space{Name: "b", Shards: 3})
	for shard, want := range []string{"", "", "a", "b", "b", "b"} {
		if got := table.OfShard(shard); got.Name != want || got != table.Named(want) {
			t.Errorf("shard %d is in %v, want %q", shard, got, want)
		}
	}
	if b := table.Named("b"); b.Number != 2 || b.First != 3 {
		t.Errorf("the last space is %#v", b)
	}
	var none *Table
	if table.OfShard(6) != nil || table.Named("c") != nil || none.Named("") != nil || none.OfShard(0) != nil {
		t.Error("found a space that there isn't")
	}
}
