package rescue

import (
	"testing"

	"github.com/theseus-mem/theseus/internal/core/reconfig"
	"github.com/theseus-mem/theseus/internal/core/register"
)

func TestAnOlderOrphanDropsOnlyWhatAPageDoesNotName(t *testing.T) {
	outsider := reconfig.Record{View: stable(2, 2, 3, 4)}
	for unread, want := range map[string]bool{"k": true, "other": false} {
		whole := reconfig.Page{AsOf: 3, Horizon: afterGC, Unread: []register.Entry{{Name: unread, Tag: version(9).Tag}}}
		s := merged(outsider, underCollected{}.page(), whole)
		if e := s.Copy().Entry("k"); want != (!e.Tag.IsZero() && !e.Damaged) {
			t.Errorf("the source can't read %q, and the orphan has %+v", unread, e)
		}
	}
}

// The disk has gaps, so it can't show that the update's version is from before the collection.
func TestOnlyARecoveryTakesAnUnreadVersionThatMayHaveBeenDeleted(t *testing.T) {
	whole := reconfig.Page{AsOf: 9, Horizon: register.Horizon{Fence: 7, Collected: 50, Floor: 50}}
	unread := register.Entry{Name: "k", Tag: updated(at(10, ""), 2, "").Tag, Damaged: true}
	disk := reconfig.Page{AsOf: reconfig.Oldest, HasGaps: true, Unread: []register.Entry{unread}}
	memberOf(whole).takeIn(reconfig.ForCatchUp, disk).requireK(t, "forget", "")
	memberOf(whole).takeIn(reconfig.ForRecovery, disk).requireK(t, "recover", "a tag alone")
}
