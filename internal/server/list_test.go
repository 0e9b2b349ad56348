package server

import "testing"

func FuzzCursor(f *testing.F) {
	f.Add(position{shard: 300, after: "plaza/ball"}.String())
	f.Fuzz(func(t *testing.T, cursor string) {
		at, err := parseCursor(cursor)
		if err != nil {
			return
		}
		if again, err := parseCursor(at.String()); err != nil || again != at || at.shard < 0 {
			t.Errorf("%q is %+v, and then %+v, %v", cursor, at, again, err)
		}
	})
}
