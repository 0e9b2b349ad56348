package backup

import (
	"testing"
	"time"
)

func TestWhichRestoreMayFinishAPlace(t *testing.T) {
	monday, tuesday := time.Unix(1, 1), time.Unix(2, 0)
	earlier := mark{Backup: monday, Prefix: []byte("ledger/"), Overwrite: true}
	for _, c := range []struct {
		later mark
		may   bool
	}{
		{mark{Backup: monday, Prefix: earlier.Prefix, Overwrite: false}, true},
		{mark{Backup: monday, Prefix: nil, Overwrite: false}, false},
		{mark{Backup: monday, Prefix: []byte("led"), Overwrite: false}, false},
		{mark{Backup: tuesday, Prefix: earlier.Prefix, Overwrite: false}, false},
		{mark{Backup: tuesday, Prefix: nil, Overwrite: true}, true},
		{mark{Backup: tuesday, Prefix: []byte("settings/"), Overwrite: true}, false},
		{mark{Backup: tuesday, Prefix: []byte("ledger/2026/"), Overwrite: true}, false},
	} {
		if got, err := c.later.succeed(place{}, earlier.encode()); (err == nil) != c.may || c.may && !got.Overwrite {
			t.Errorf("%+v goes on as %+v: %v", c.later, got, err)
		}
	}
}
