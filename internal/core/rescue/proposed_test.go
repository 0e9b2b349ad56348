package rescue

import (
	"fmt"
	"slices"
	"testing"

	"github.com/theseus-mem/theseus/internal/core/reconfig"
	"github.com/theseus-mem/theseus/internal/core/update"
)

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
