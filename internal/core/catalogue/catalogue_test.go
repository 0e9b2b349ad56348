package catalogue

import (
	"fmt"
	"reflect"
	"strings"
	"testing"

	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/space"
)

func entry(name string, id uint32, era uint64) Entry {
	return Entry{Space: space.Space{Name: name, Shards: 2, Home: "eu", Far: "us", Survive: space.Zone, Transactions: true},
		ID: id, Era: era, Layout: [][]quorum.ServerID{{7, 8, 9}, {9, 300, 7}}}
}

// Disks keep these bytes, so every later release must read them.
const stored = "\x01\x03\x01\x04city\x02eu\x02us\x04zone\x01\x05\x06\x00\x02\x03\x00\x07\x01\x08\x02\x09\x03\x02\x03\xac\x02\x00"

func TestTheStoredForm(t *testing.T) {
	want := Catalogue{3, []Entry{entry("city", 5, 6)}}
	if got, err := Decode([]byte(stored)); !reflect.DeepEqual(got, want) || string(want.Encode()) != stored {
		t.Errorf("decoded %#v (%v), and encoded %q", got, err, want.Encode())
	}
	for n := range len(stored) {
		if _, err := Decode([]byte(stored[:n])); err == nil {
			t.Errorf("its first %d bytes pass for a catalogue", n)
		}
	}
}

func FuzzDecode(f *testing.F) {
	f.Add([]byte(stored))
	f.Fuzz(func(t *testing.T, b []byte) {
		if c, err := Decode(b); err == nil {
			if again, err := Decode(c.Encode()); !reflect.DeepEqual(again, c) {
				t.Errorf("%#v came back as %#v: %v", c, again, err)
			}
		}
	})
}

func TestASpaceWithoutFirstMembersIsRefused(t *testing.T) {
	for _, layout := range [][][]quorum.ServerID{nil, {{}}, {{7, 7, 8}}, {{0, 7, 8}}} {
		e := entry("city", 5, 0)
		e.Layout = layout
		if _, err := Decode(Catalogue{1, []Entry{e}}.Encode()); err == nil {
			t.Errorf("%v passes for a layout", layout)
		}
	}
}

func TestTheStatedLimitsFit(t *testing.T) {
	const servers = 5000
	var c Catalogue
	var seat uint64
	for i := range space.MaxSpaces {
		e := entry(fmt.Sprintf("s%062d", i), ^uint32(i), 0)
		e.Home, e.Far, e.Layout = strings.Repeat("h", 32), strings.Repeat("f", 32), make([][]quorum.ServerID, space.MaxAllShards/space.MaxSpaces-1)
		for s := range 5 * len(e.Layout) {
			seat++
			e.Layout[s/5] = append(e.Layout[s/5], quorum.ServerID(quorum.Mix(1+seat%servers)))
		}
		c.Entries = append(c.Entries, e)
	}
	if _, err := Decode(c.Encode()); err != nil {
		t.Errorf("%d bytes: %v", len(c.Encode()), err)
	}
}

func TestMerge(t *testing.T) {
	first, second, moved, recovered := entry("a", 1, 0), entry("b", 9, 0), entry("a", 1, 0), entry("c", 3, 1)
	moved.Home, moved.Moves = "asia", 1
	longer := Catalogue{2, []Entry{first, second}}
	for name, test := range map[string]struct {
		other, want Catalogue
		overruled   bool
	}{
		"a shorter one":                   {other: Catalogue{1, []Entry{first}}, want: longer},
		"a move that a recovery has kept": {other: Catalogue{3, []Entry{moved}}, want: Catalogue{3, []Entry{moved, second}}},
		"a number given out again":        {Catalogue{2, []Entry{first, recovered}}, Catalogue{2, []Entry{first, recovered}}, true},
	} {
		if got, overruled := longer.Merge(test.other); !reflect.DeepEqual(got, test.want) || overruled != test.overruled {
			t.Errorf("%s: got %v, overruled=%v", name, got, overruled)
		}
		if got, overruled := test.other.Merge(longer); !reflect.DeepEqual(got, test.want) || overruled {
			t.Errorf("%s, the other way: got %v, overruled=%v", name, got, overruled)
		}
	}
}

// A release that knows of no lists reads one as the Far of a space without a home, which it keeps and never uses.
func TestAListIsEncodedAsAnOlderReleaseKeepsIt(t *testing.T) {
	listed := Entry{Space: space.Space{Name: "eu", Shards: 1, Regions: "a,b,c"}, ID: 1, Layout: [][]quorum.ServerID{{1, 2, 3}}}
	kept := listed
	kept.Far, kept.Regions = "a,b,c", ""
	ours, theirs := Catalogue{1, []Entry{listed}}, Catalogue{1, []Entry{kept}}
	got, err := Decode(theirs.Encode())
	if err != nil || got.Entries[0].Space != listed.Space || string(ours.Encode()) != string(theirs.Encode()) {
		t.Errorf("it comes back as %+v: %v", got, err)
	}
}
