package load

import (
	"math"
	"math/rand/v2"

	"github.com/theseus-mem/theseus/internal/lab/bench/record"
	"github.com/theseus-mem/theseus/internal/lab/bench/workload"
)

// walks says in which place each of a part's clients stands.
type walks struct {
	w         *workload.Workload
	random    *rand.Rand
	region    string
	homes     []string // by place; nil if places have none
	near, far []int    // the places of this region or of none, and the others, most popular first
	clients   []stay
}

type stay struct {
	place int
	until float64
}

func newWalks(w *workload.Workload, region string, random *rand.Rand, clients int) *walks {
	ws := &walks{w: w, random: random, region: region, homes: w.Homes(), clients: make([]stay, clients)}
	for place := range w.PlaceCount() {
		if ws.homes == nil || ws.homes[place] == region {
			ws.near = append(ws.near, place)
		} else {
			ws.far = append(ws.far, place)
		}
	}
	for i := range ws.clients {
		ws.clients[i] = ws.arrive(-w.Warmup)
	}
	return ws
}

func (ws *walks) arrive(at float64) stay {
	places := ws.near
	if len(ws.far) > 0 && (len(ws.near) == 0 || ws.random.Float64() < ws.w.Places.Home.VisitorShare) {
		places = ws.far
	}
	s := stay{place: places[newZipf(len(places), ws.w.Places.Zipf).draw(ws.random)], until: math.Inf(1)}
	if mean := ws.w.Places.MoveEvery; mean > 0 {
		s.until = at + mean*ws.random.ExpFloat64()
	}
	return s
}

// classes are those of the part's calls on an object. A nil walks has no places.
func (ws *walks) classes(object int) (read, write record.Class) {
	switch {
	case ws == nil || ws.homes == nil:
		return record.Read, record.Write
	case ws.homes[object%len(ws.homes)] == ws.region:
		return record.HomeRead, record.HomeWrite
	}
	return record.VisitorRead, record.VisitorWrite
}

// nearby draws an object of the place where a client stands. Times must not go back.
func (ws *walks) nearby(client int, at float64) int {
	s := &ws.clients[client]
	for s.until <= at {
		*s = ws.arrive(s.until)
	}
	count := ws.w.PlaceCount()
	objects := (ws.w.Objects - s.place + count - 1) / count
	return s.place + count*ws.random.IntN(objects)
}
