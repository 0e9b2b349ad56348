package outside

import (
	"slices"
	"testing"
)

// checkPutVersions requires that a put returns the version that its readers see.
func checkPutVersions(r *record) []violation {
	for _, ops := range r.objects {
		reads, readsLast := map[int64]op{}, map[int64]op{}
		for _, o := range ops {
			if !o.writes() && o.outcome == ok && o.version != "" {
				reads[o.value] = o
			}
			if !o.writes() && o.outcome == ok && o.start >= readsLast[o.value].start {
				readsLast[o.value] = o
			}
		}
		for _, o := range ops {
			if read, seen := reads[o.value]; seen && o.kind == put && o.version != "" && o.version != read.version {
				return violated("a put's version is not its readers'", o, read)
			}
			if last := readsLast[o.value]; o.lacksVersion() && last.start > o.end {
				return violated("a put with no version had not been overwritten", o, last)
			}
		}
	}
	return nil
}

// lacksVersion reports whether a put succeeded with no version, through a driver that gives one.
// That is allowed only for a put that has been overwritten while several servers are missing.
func (o op) lacksVersion() bool {
	return o.kind == put && o.outcome == ok && o.version == "" && !slices.Contains([]string{"redis", "command"}, o.driver)
}

func TestTheChecksOfPutVersionsCanFail(t *testing.T) {
	for _, ops := range [][]op{
		{at(0, 5, put, 1).as("b"), at(1, 2, get, 1).as("a"), at(2, 3, put, 2).as("c")},
		{at(0, 1, put, 1), at(2, 3, get, 1).as("a")},
	} {
		r := newRecord()
		if r.objects["k"] = ops; checkPutVersions(r) == nil {
			t.Errorf("%v passes", ops)
		}
	}
}
