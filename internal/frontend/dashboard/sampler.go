package dashboard

import (
	"cmp"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/theseus-mem/theseus/internal/core/space"
)

const (
	// A sample covers the last few whole seconds, with an equal part from each.
	sampleSeconds = 5
	perSecond     = 512

	hotPerServer = 10
	// minSightings keeps luck from making an object look hot in a thinned sample.
	minSightings = 3
)

// Request is one that a server has answered.
type Request struct {
	Name          string // qualified
	Write, Failed bool
	Took          time.Duration
}

// Sampler keeps a uniform sample of recent requests, which gives both their
// latency and the hot objects. It is not safe for concurrent use.
type Sampler struct {
	seconds [sampleSeconds + 1]second // and the one under way
	limited uint64                    // the latest total
}

type second struct {
	number       int64
	seen, failed int
	limited      uint64 // which are not among those
	kept         []Request
}

func (s *Sampler) at(now time.Duration) *second {
	number := int64(now / time.Second)
	sec := &s.seconds[number%(sampleSeconds+1)]
	if sec.number != number {
		*sec = second{number: number, kept: sec.kept[:0]}
	}
	return sec
}

// NoteLimited is told, once a second, how many requests tokens' rights and limits have refused so far. Those never get as far as Note.
func (s *Sampler) NoteLimited(now time.Duration, total uint64) {
	s.at(now).limited += total - s.limited
	s.limited = total
}

// Note counts a request that ended at now.
func (s *Sampler) Note(now time.Duration, r Request) {
	sec := s.at(now)
	sec.seen++
	if r.Failed {
		sec.failed++
	}
	if len(sec.kept) < perSecond {
		sec.kept = append(sec.kept, r)
	} else if i := rand.IntN(sec.seen); i < perSecond {
		sec.kept[i] = r
	}
}

// Sample is a copy of what a Sampler holds, to be summed up outside its lock.
type Sample []second

// Take returns the latest sample.
func (s *Sampler) Take(now time.Duration) (sample Sample) {
	for _, sec := range s.seconds {
		if age := int64(now/time.Second) - sec.number; age >= 1 && age <= sampleSeconds && (sec.seen > 0 || sec.limited > 0) {
			sec.kept = slices.Clone(sec.kept)
			sample = append(sample, sec)
		}
	}
	return sample
}

// weighted is a request that stands for rate others a second.
type weighted struct {
	took time.Duration
	rate float64
}

// Traffic sums the sample up.
func (s Sample) Traffic(floor time.Duration) Traffic {
	t := Traffic{FloorMS: milliseconds(floor)}
	var reads, writes []weighted
	objects, sightings, thinned := map[string]Hot{}, map[string]int{}, false
	for _, sec := range s {
		t.Limited += float64(sec.limited) / sampleSeconds
		t.Failures += (float64(sec.failed) + float64(sec.limited)) / sampleSeconds
		thinned = thinned || sec.seen > len(sec.kept)
		rate := float64(sec.seen) / float64(max(len(sec.kept), 1)) / sampleSeconds
		for _, r := range sec.kept {
			hot := objects[r.Name]
			if r.Write {
				writes, hot.Writes = append(writes, weighted{r.Took, rate}), hot.Writes+rate
			} else {
				reads, hot.Reads = append(reads, weighted{r.Took, rate}), hot.Reads+rate
			}
			hot.Space, hot.Name = space.Split(r.Name)
			objects[r.Name] = hot
			sightings[r.Name]++
		}
	}
	maps.DeleteFunc(objects, func(name string, _ Hot) bool { return thinned && sightings[name] < minSightings })
	t.Reads, t.Writes, t.Hot = latency(reads), latency(writes), hottest(objects, hotPerServer)
	return t
}

func latency(requests []weighted) (l Latency) {
	slices.SortFunc(requests, func(a, b weighted) int { return cmp.Compare(a.took, b.took) })
	for _, r := range requests {
		l.Rate += r.rate
	}
	below := 0.0
	for _, r := range requests {
		if below < 0.5*l.Rate {
			l.MedianMS = milliseconds(r.took)
		}
		if below < 0.99*l.Rate {
			l.P99MS = milliseconds(r.took)
		}
		below += r.rate
	}
	return l
}

func hottest(objects map[string]Hot, n int) []Hot {
	hot := slices.AppendSeq([]Hot{}, maps.Values(objects))
	slices.SortFunc(hot, func(a, b Hot) int {
		return cmp.Or(cmp.Compare(b.Reads+b.Writes, a.Reads+a.Writes), cmp.Compare(a.Name, b.Name))
	})
	return hot[:min(n, len(hot))]
}

func milliseconds(d time.Duration) float64 { return float64(d.Microseconds()) / 1000 }
