package placement

import (
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/quorum"
)

func TestNoStepFromThreeCopiesToFiveDependsOnOneZone(t *testing.T) {
	m := zonedModel(t, "a1 a1 a2 a2 a3 a3", 3, 1)
	m.pass(time.Hour)
	check := func(errorf func(string, ...any)) {
		config := m.Views[0].Current
		for _, zone := range []string{"1", "2", "3"} {
			if !config.Majority(func(id quorum.ServerID) bool { return m.Server(id).Zone != zone }) {
				errorf("with %d members, the shard has no majority without zone %s", len(config.Members), zone)
			}
		}
	}
	check(t.Errorf)
	m.Replicas, m.afterMove = 5, func(quorum.Shard) { check(t.Errorf) }
	m.pass(time.Hour)
	if members := m.Views[0].Current.Members; len(members) != 5 {
		t.Fatalf("the change ends with %d members", len(members))
	}
	m.Replicas = 3
	m.pass(time.Hour)
	if members := m.Views[0].Current.Members; len(members) != 3 {
		t.Fatalf("the change back ends with %d members", len(members))
	}
}
