package api

import (
	"testing"
	"time"
)

// A retry may store its value under an earlier attempt's tag, so two writes with one id must be the same write.
func TestWritesThatDifferHaveDifferentIDs(t *testing.T) {
	put := func(born uint64, ttl time.Duration, value string) Request {
		return Request{Op: Put, Name: "k", Value: []byte(value), TTL: ttl, Retry: Retry{Born: born, Until: 9}}
	}
	dated := func(by uint64) Request {
		r := put(1, time.Second, "v")
		r.ExpiresBy = by
		return r
	}
	seen := map[[2]uint64]Request{}
	for _, r := range []Request{put(1, 0, "v"), put(2, 0, "v"), put(1, time.Second, "v"), put(1, 0, "0  0 1000000000 false;v"), dated(1), dated(2)} {
		high, low := r.WriteID()
		if other, taken := seen[[2]uint64{high, low}]; taken {
			t.Errorf("%+v has the id of %+v", r, other)
		}
		seen[[2]uint64{high, low}] = r
	}
}
