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
