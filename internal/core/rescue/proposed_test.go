package rescue

import (
	"encoding/binary"
	"fmt"
	"slices"
	"testing"

	"github.com/theseus-mem/theseus/internal/core/reconfig"
	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/core/update"
)

// proposalOf has one commit, of "{p}x" and "{p}y".
func proposalOf(ballot, base, revision uint64) register.Version {
	commit := update.Commit{{Name: "{p}x", Version: at(revision, "v")}, {Name: "{p}y", Version: at(revision, "v")}}
	data := append(binary.AppendUvarint(binary.AppendUvarint(nil, base), revision), update.EncodeCommits([]update.Commit{commit}).Data...)
	return register.Version{Tag: register.Tag{Time: ballot, Boot: 1, RMW: 2 * revision}, Value: register.Value{Data: data}}
}

func TestWhatIsOnlyInAProposalIsSaved(t *testing.T) {
	var v saving
	v.take(reconfig.Page{Objects: []reconfig.Object{
		{Name: update.PlaceProposals + "{p}", Version: proposalOf(1, 10, 20)},
		{Name: "{p}x", Version: at(20, "v")},
		{Name: "{p}y", Version: at(10, "v")},
	}})
	var got []string
	for _, o := range v.pending {
		got = append(got, fmt.Sprint(o.Name, o.Version.Tag.Time))
	}
	if want := []string{"{p}x20", "{p}y10", "{p}y20"}; !slices.Equal(got, want) {
		t.Errorf("%q are to be saved, not %q", got, want)
	}
}
