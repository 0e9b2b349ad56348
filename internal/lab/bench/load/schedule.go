package load

import (
	"iter"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/theseus-mem/theseus/internal/lab/bench/record"
	"github.com/theseus-mem/theseus/internal/lab/bench/workload"
)

// op is one operation of the schedule.
type op struct {
	due    float64
	class  record.Class
	object int
	size   int // of a write
	client int
}

// A stream is a Poisson process whose rate is constant between the schedule's edges.
type stream struct {
	rate func(at float64) float64
	draw func(at float64) op
}

// schedule is one part's traffic. It depends only on the workload and the part.
type schedule struct {
	w       *workload.Workload
	random  *rand.Rand
	share   float64
	clients int
	streams []stream
	edges   []float64
}

func newSchedule(w *workload.Workload, part workload.Part, clients int) *schedule {
	from, to := w.Span(part)
	s := &schedule{w: w, random: rand.New(rand.NewPCG(w.Seed, math.Float64bits(to))), share: to - from, clients: clients}
	s.edges = []float64{w.Duration}
	s.addBackground(part.Region)
	for i, hot := range w.HotObjects() {
		first, last := w.Slice(part, hot.Writers)
		s.addHot(w.Objects+i, hot, min(max(last-first, 1), clients))
	}
	slices.Sort(s.edges)
	return s
}

func (s *schedule) addBackground(region string) {
	w := s.w
	for _, burst := range w.Bursts {
		s.edges = append(s.edges, burst.At, burst.At+burst.For)
	}
	rate := func(at float64) float64 {
		rate := w.Rate * s.share
		for _, burst := range w.Bursts {
			if at >= burst.At && at < burst.At+burst.For {
				rate *= burst.Factor
			}
		}
		return rate
	}
	ranks := newZipf(w.Objects, w.Zipf)
	var walks *walks
	if w.Places != nil {
		walks = newWalks(w, region, s.random, s.clients)
	}
	s.streams = append(s.streams, stream{rate, func(at float64) op {
		o := op{object: (s.favourite(at) + ranks.draw(s.random)) % w.Objects, client: s.random.IntN(s.clients)}
		if walks != nil && s.random.Float64() < w.Places.StayShare {
			o.object = walks.nearby(o.client, at)
		}
		read, write := walks.classes(o.object)
		if o.class = read; s.random.Float64() >= w.ReadShare {
			o.class, o.size = write, w.ValueBytes.At(s.random.Float64())
		}
		return o
	}})
}

// favourite is the most popular object at the time, on every machine alike.
func (s *schedule) favourite(at float64) int {
	era := 0.0
	if s.w.ShiftEvery > 0 {
		era = max(at, 0) / s.w.ShiftEvery
	}
	return int(mix(mix(s.w.Seed)+uint64(era)) % uint64(s.w.Objects))
}

func (s *schedule) addHot(object int, hot workload.Hot, writers int) {
	s.edges = append(s.edges, hot.From, hot.Until)
	total := hot.Reads + hot.Writes + hot.Adds + hot.Swaps
	rate := func(at float64) float64 {
		if hot.From > 0 && at < hot.From || hot.Until > 0 && at >= hot.Until {
			return 0
		}
		return total * s.share
	}
	firstWriter := s.random.IntN(s.clients)
	s.streams = append(s.streams, stream{rate, func(float64) op {
		o := op{class: record.HotWrite, object: object, size: hot.ValueBytes}
		switch draw := s.random.Float64() * total; {
		case draw < hot.Reads:
			return op{class: record.HotRead, object: object, client: s.random.IntN(s.clients)}
		case draw < hot.Reads+hot.Adds:
			o.class, o.size = record.Add, 0
		case draw < hot.Reads+hot.Adds+hot.Swaps:
			o.class = record.Swap
		}
		o.client = (firstWriter + s.random.IntN(writers)) % s.clients
		return o
	}})
}

// ops yields the warm-up's and the run's operations, in the order that they are due.
func (s *schedule) ops() iter.Seq[op] {
	return func(yield func(op) bool) {
		from := -s.w.Warmup
		for _, edge := range s.edges {
			edge = min(edge, s.w.Duration)
			if edge > from && !s.between(from, edge, yield) {
				return
			}
			from = max(from, edge)
		}
	}
}

// between yields the operations of an interval in which every rate is constant. A sum
// of Poisson processes is a Poisson process, and has no memory, so each interval is
// drawn afresh at the total rate.
func (s *schedule) between(from, to float64, yield func(op) bool) bool {
	var total float64
	sums := make([]float64, len(s.streams))
	for i, stream := range s.streams {
		total += stream.rate(from)
		sums[i] = total
	}
	for at := from; total > 0; {
		if at += s.random.ExpFloat64() / total; at >= to {
			break
		}
		i, _ := slices.BinarySearch(sums, (1-s.random.Float64())*total)
		o := s.streams[i].draw(at)
		o.due = at
		if !yield(o) {
			return false
		}
	}
	return true
}
