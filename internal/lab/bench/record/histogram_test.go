package record

import (
	"bytes"
	"encoding/gob"
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

func TestMergedQuantilesAreCloseAndFailuresInfinite(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	var parts [3]Histogram
	var exact []float64
	for i := range 9900 {
		d := time.Duration(math.Pow(10, 6+4*random.Float64()))
		parts[i%3].Add(d)
		exact = append(exact, d.Seconds()*1000)
	}
	slices.Sort(exact)
	all := Histogram{Failed: 100}
	for _, part := range parts {
		all.Merge(part)
	}
	var saved bytes.Buffer
	var decoded Histogram
	if err := errors.Join(gob.NewEncoder(&saved).Encode(all), gob.NewDecoder(&saved).Decode(&decoded)); err != nil {
		t.Fatal(err)
	}
	all = decoded
	for _, q := range []float64{0.01, 0.5, 0.9, 0.99} {
		if got, want := all.Quantile(q), exact[int(q*10000)-1]; math.Abs(got/want-1) > 0.008+0.032/want {
			t.Errorf("quantile %v is %v, not %v", q, got, want)
		}
	}
	if got := all.Quantile(0.991); !math.IsInf(got, 1) {
		t.Errorf("a quantile among the failures is %v", got)
	}
}
