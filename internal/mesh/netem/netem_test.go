package netem

import (
	"testing"
	"time"
)

func TestParse(t *testing.T) {
	e, err := Parse("us-east-eu-west=81, a-b=5.5", 0)
	if err != nil {
		t.Fatal(err)
	}
	if e.Path("eu-west", "us-east").Draw() != 40500*time.Microsecond ||
		e.Path("a", "b").Draw() != 2750*time.Microsecond || e.Path("a", "a").Draw() != 0 {
		t.Errorf("%+v", e)
	}
	for _, bad := range []string{"a=4", "a-b", "a-b=-1", "a-b=NaN", "a-b=1e99", "a-=4", "a-b=1,a-b=2"} {
		if _, err := Parse(bad, 0); err == nil {
			t.Errorf("accepted %q", bad)
		}
	}
}

func FuzzParse(f *testing.F) {
	f.Add("a-b=40,b-c=80", int64(3))
	f.Fuzz(func(t *testing.T, table string, jitter int64) {
		if e, err := Parse(table, time.Duration(jitter)); err == nil && e.Path("a", "b").Draw() < 0 {
			t.Fatal("a negative delay")
		}
	})
}
