package rescue

import (
	"encoding/binary"
	"testing"

	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/core/update"
)

func atRevision(revision uint64, value string) register.Version {
	return register.Version{Tag: register.Tag{Time: revision, RMW: 1}, Value: register.Value{Data: []byte(value)}}
}

// proposalAfter has one commit, which puts x and y.
func proposalAfter(ballot, base, revision uint64) register.Version {
	commit := update.Commit{{Name: "{p}x", Version: atRevision(revision, "v")}, {Name: "{p}y", Version: atRevision(revision, "v")}}
	data := append(binary.AppendUvarint(binary.AppendUvarint(nil, base), revision), update.EncodeCommits([]update.Commit{commit}).Data...)
	return register.Version{Tag: register.Tag{Time: ballot, Boot: 1, RMW: 2 * revision}, Value: register.Value{Data: data}}
}

func TestWhichPlacesAreProvedWhole(t *testing.T) {
	type held struct {
		update.Extent
		proposal, x, y   register.Version
		stray, overruled bool
		collected        uint64
	}
	v := func(revision uint64) register.Version { return atRevision(revision, "v") }
	gone := func(revision uint64) register.Version {
		return register.Version{Tag: v(revision).Tag, Value: register.Value{Deleted: true}}
	}
	solid := func(through uint64) update.Extent { return update.Extent{Through: through} }
	since := func(from, through uint64) update.Extent { return update.Extent{GapUntil: from, Through: through} }
	for _, c := range []struct {
		name   string
		whole  bool
		copies []held
	}{
		{"a gapless copy", true, []held{{Extent: solid(20), x: v(10), y: v(20)}}},
		{"a gap", false, []held{{Extent: update.Extent{GapAfter: 10, GapUntil: 15, Through: 20}, x: v(10), y: v(20)}}},
		{"a gap after its last version", true, []held{{Extent: update.Extent{GapAfter: 20, GapUntil: 30, Through: 30}, x: v(10), y: v(20)}}},
		{"a gap before its proposal", false, []held{{Extent: update.Extent{GapAfter: 20, GapUntil: 30, Through: 30}, proposal: proposalAfter(1, 30, 40), x: v(10)}}},
		{"half of a commit that its proposal has", true, []held{{Extent: solid(10), proposal: proposalAfter(1, 10, 20), x: v(20), y: v(10)}}},
		{"a version beyond its proposal", false, []held{{Extent: solid(20), proposal: proposalAfter(1, 10, 20), x: v(30), y: v(20)}}},
		{"another ballot's version at its proposal's revision", false, []held{{Extent: solid(10), proposal: proposalAfter(1, 10, 20), x: atRevision(20, "other")}}},
		{"a proposal that can't be read", false, []held{{Extent: solid(20), proposal: register.Version{Tag: proposalAfter(1, 10, 20).Tag}}}},
		{"a successor and its leaver", true, []held{{Extent: since(10, 20), x: v(10), y: v(20)}, {Extent: solid(10), x: v(10), stray: true}}},
		{"a commit between the two", false, []held{{Extent: since(15, 20), x: v(10), y: v(20)}, {Extent: solid(10), x: v(10), stray: true}}},
		{"a witness that was not merged", false, []held{{Extent: since(10, 20), y: v(20)}, {Extent: solid(10), x: v(10), stray: true}}},
		{"an overruled witness", false, []held{{Extent: since(10, 20), x: v(10), y: v(20)}, {Extent: solid(10), x: v(10), stray: true, overruled: true}}},
		{"a value whose tombstone another heir has collected", false, []held{{Extent: solid(10), x: v(10)}, {Extent: solid(30), y: v(20), collected: 25}}},
		{"a tombstone that its witness has collected", true, []held{{x: gone(15), y: v(20), overruled: true}, {Extent: solid(20), y: v(20), stray: true, collected: 18}}},
		{"a tombstone of what its witness still has", false, []held{{x: gone(15), y: v(20), overruled: true}, {Extent: solid(20), x: v(10), y: v(20), stray: true}}},
		{"the same, where an earlier witness has it", false,
			[]held{{x: gone(15), y: v(20), overruled: true}, {Extent: solid(10), x: v(10), stray: true}, {Extent: since(10, 20), y: v(20), stray: true}}},
		{"a commit that a witness stored, in the same ballot", true,
			[]held{{Extent: solid(10), proposal: proposalAfter(1, 10, 20), x: v(20), y: v(20)}, {Extent: since(20, 20), proposal: proposalAfter(1, 20, 30)}}},
		{"the same, with half of it stored", false,
			[]held{{Extent: solid(10), proposal: proposalAfter(1, 10, 20), x: v(20), y: v(10)}, {Extent: since(20, 20), proposal: proposalAfter(1, 20, 30)}}},
		{"the same, in another ballot", false,
			[]held{{Extent: solid(10), proposal: proposalAfter(1, 10, 20), x: v(20), y: v(20)}, {Extent: since(20, 20), proposal: proposalAfter(2, 20, 30)}}},
	} {
		var outlines []*outline
		for _, h := range c.copies {
			o := &outline{outlined: outlined{heir: !h.stray}, places: map[string]*placeOutline{}, collected: h.collected, overruled: h.overruled}
			o.open("{p}").Extent = h.Extent
			for name, version := range map[string]register.Version{update.PlaceProposals + "{p}": h.proposal, "{p}x": h.x, "{p}y": h.y} {
				if !version.Tag.IsZero() {
					o.add(name, version, true)
				}
			}
			outlines = append(outlines, o)
		}
		if whole := len(unprovenPlaces(outlines)) == 0; whole != c.whole {
			t.Errorf("%s: proved whole is %v", c.name, whole)
		}
	}
}
