package watch

import (
	"fmt"
	"testing"

	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/core/space"
	"github.com/theseus-mem/theseus/internal/lab/testutil/openbug"
)

func TestOneSpaceCannotTakeAllFollowedLogs(t *testing.T) {
	bug := openbug.Expect(t, "one-space-takes-all-followed-logs")
	following(t, func(_ *growing, hub *Hub, _ func(string, int64) *Follower) {
		var followers []*Follower
		follow := func(in, log string) error {
			f, err := hub.Follow(space.Qualify(in, log), api.LogRange{}, nil, func() {})
			if err == nil {
				followers = append(followers, f)
			}
			return err
		}
		for i := 0; i < maxLogs && follow("crowded", fmt.Sprint(i)) == nil; {
			i++
		}
		if err := follow("quiet", "chat"); err != nil {
			bug.Errorf("the first follower of another space is refused: %v", err)
		}
		for _, f := range followers {
			f.Stop()
		}
	})
}
