package rescue

import (
	"math"
	"strings"
	"testing"

	"github.com/theseus-mem/theseus/internal/core/reconfig"
	"github.com/theseus-mem/theseus/internal/core/register"
)

func TestWhatReplacesAnOverruledVersion(t *testing.T) {
	overruled := register.Tag{Time: 5, Boot: 1, RMW: 2}
	for what, test := range map[string]struct {
		shards register.Tag
		want   bool
	}{
		"no record":                        {register.Tag{}, false},
		"an older write":                   {register.Tag{Time: 4}, false},
		"the same version":                 {overruled, true},
		"a later write":                    {register.Tag{Time: 6}, true},
		"an update from before the loss":   {register.Tag{Time: 5, Boot: 1, RMW: 3}, true},
		"an update since, of an older one": {register.Tag{Time: 5, Boot: 1, RMW: 7<<32 + 1}, false},
		"a create since, as by a restore":  {register.Tag{Time: 9, RMW: 7<<32 + 1}, false},
	} {
		if got := replaces(test.shards, overruled); got != test.want {
			t.Errorf("%s: %v", what, got)
		}
	}
}

func TestARivalsUpdateMayNotHaveSeenAVersion(t *testing.T) {
	overruled := register.Tag{Time: 5, Boot: 1, RMW: 2}
	for shards, want := range map[register.Tag]bool{
		overruled:                  false,
		{Time: 5, Boot: 1, RMW: 3}: false, // its successor
		{Time: 6}:                  false, // a later write
		{Time: 9, RMW: 1}:          true,  // a create, above a floor that has risen
	} {
		if got := updatesAnother(shards, overruled); got != want {
			t.Errorf("%+v: %v", shards, got)
		}
	}
}

func TestFoundNamesFitAndDiffer(t *testing.T) {
	long, v := strings.Repeat("n", 1023), register.Version{Tag: register.Tag{Time: math.MaxUint64, RMW: 1}}
	a, b := foundName(reconfig.Object{Name: long + "a", Version: v}), foundName(reconfig.Object{Name: long + "b", Version: v})
	if a == b || len(a) > 1024 {
		t.Errorf("the names are %q and %q", a, b)
	}
}
