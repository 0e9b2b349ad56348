package rescue

import (
	"fmt"
	"testing"

	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/reconfig"
	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/core/timing"
)

// farClient takes a round trip for each call, and fails every hundredth write.
type farClient struct {
	*stage
	written map[string]bool
	writes  int
}

func (c *farClient) Read(_ quorum.Shard, _ string, _ register.Tag, done func(register.Tag, bool)) {
	c.After(timing.RoundTrip, func() { done(register.Tag{}, true) })
}

func (c *farClient) Write(_ quorum.Shard, name string, _ register.Value, done func(bool)) {
	c.After(timing.RoundTrip, func() {
		c.writes++
		c.written[name] = c.writes%100 != 0
		done(c.written[name])
	})
}

func TestSavedVersionsAreHandedOnTogether(t *testing.T) {
	s := merged(reconfig.Record{View: stable(2, 2, 3, 4)})
	var names []string
	for i := range 500 {
		v := at(10, "v")
		names = append(names, reconfig.LostAndFoundFolder+reconfig.VersionedName(fmt.Sprint("k", i), v.Tag)+".0")
		s.Copy().Keep(names[i], v)
	}
	client := &farClient{stage: s.stage, written: map[string]bool{}}
	l := &LostAndFound{Client: client}
	for trips := 0; l.handOnSaved(s.rescue); trips++ {
		if s.runFor(timing.RoundTrip); trips > len(names)/4 {
			t.Fatalf("after %d round trips, %d of %d are handed on", trips, len(client.written), len(names))
		}
	}
	for _, name := range names {
		if !client.written[name] {
			t.Errorf("%s was not handed on", name)
		}
	}
}
