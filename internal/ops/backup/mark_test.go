package backup

import (
	"testing"
	"time"
)

func TestWhichRestoreMayFinishAPlace(t *testing.T) {
	monday, tuesday := time.Unix(1, 1), time.Unix(2, 0)
	earlier := mark{monday, []byte("ledger/"), true}
	for _, c := range []struct {
		later mark
		may   bool
	}{
		{mark{monday, earlier.Prefix, false}, true},
		{mark{tuesday, earlier.Prefix, false}, false},
		{mark{tuesday, nil, true}, true},
		{mark{tuesday, []byte("settings/"), true}, false},
		{mark{tuesday, []byte("ledger/2026/"), true}, false},
	} {
		if got, err := c.later.succeed(place{}, earlier.encode()); (err == nil) != c.may || c.may && !got.Overwrite {
			t.Errorf("%+v goes on as %+v: %v", c.later, got, err)
		}
	}
}
