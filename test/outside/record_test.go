package outside

import (
	"bufio"
	"bytes"
	"fmt"
	"math"
	"os"
	"strconv"
	"strings"
	"sync"
	"time"
)

type kind string

const (
	get   kind = "get"
	put   kind = "put"
	del   kind = "delete"
	event kind = "event"
)

type outcome string

const (
	ok      outcome = "ok"
	refused outcome = "unavailable"
	unknown outcome = "unknown"
)

// Values are numbered from one, and no number is written twice.
const (
	absent  = 0
	garbled = -1
)

const never = time.Duration(math.MaxInt64)

// op is one call, or one event of a watch, as its client saw it.
type op struct {
	name       string
	kind       kind
	value      int64
	version    string // empty if the driver gives none
	outcome    outcome
	start, end time.Duration
	deadline   time.Duration // if keeping it was up to the system's own client
	limit      time.Duration // how long the caller was willing to wait
	driver     string
	watch      int64 // shared by a watch's events and its client's reads meanwhile
}

func (o op) String() string {
	return fmt.Sprintf("%s %.6f-%.6f %s %d %s version=%x %s watch=%d",
		o.name, o.start.Seconds(), o.end.Seconds(), o.kind, o.value, o.outcome, o.version, o.driver, o.watch)
}

func (o op) writes() bool { return o.kind == put || o.kind == del }

// over is the time by which the op has had any effect that it will have.
func (o op) over() time.Duration {
	if o.outcome == unknown {
		return never
	}
	return o.end
}

func (o op) overdue() time.Duration {
	if o.deadline == 0 {
		return 0
	}
	return o.end - o.deadline
}

// listing is one that reached its last page.
type listing struct {
	prefix     string
	start, end time.Duration
	names      map[string]int
}

// record is all that the clients sent and got, on one clock.
type record struct {
	began time.Time

	mu       sync.Mutex
	objects  map[string][]op
	listings []listing
}

func newRecord() *record { return &record{began: time.Now(), objects: map[string][]op{}} }

func (r *record) now() time.Duration { return time.Since(r.began) }

func (r *record) add(o op) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.objects[o.name] = append(r.objects[o.name], o)
}

func (r *record) addListing(l listing) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.listings = append(r.listings, l)
}

// tally counts the ops by driver, by kind and by outcome.
func (r *record) tally() map[string]int {
	n := map[string]int{"objects": len(r.objects), "listings": len(r.listings)}
	for _, ops := range r.objects {
		for _, o := range ops {
			n["most ms overdue"] = max(n["most ms overdue"], int(o.overdue().Milliseconds()))
			if !o.writes() && o.outcome != ok {
				n["failed reads"]++
				continue
			}
			n[string(o.outcome)]++
			if o.lacksVersion() {
				n["puts with no version"]++
			}
			if o.outcome == ok {
				n[o.driver]++
				n[string(o.kind)]++
			}
		}
	}
	return n
}

func (r *record) save(path string) error {
	f, err := os.Create(path)
	if err != nil {
		return err
	}
	defer f.Close()
	w := bufio.NewWriter(f)
	for _, ops := range r.objects {
		for _, o := range ops {
			fmt.Fprintln(w, o)
		}
	}
	return w.Flush()
}

// encode gives bytes that fit only this name and number. Cargo is large, and so is one in 50 of the rest.
func encode(name string, value int64) []byte {
	unit := fmt.Sprintf("%d %s;", value, name)
	if strings.Contains(name, "/sized/") && value > 0 {
		size := max(oddSize(value), len(unit))
		return bytes.Repeat([]byte(unit), 1+size/len(unit))[:size]
	}
	size := 200
	if isCargo(name) && value > 0 {
		size = cargoSize(value)
	} else if value%50 == 0 {
		size = 64 << 10
	}
	return []byte(strings.Repeat(unit, 1+size/len(unit)))
}

func decode(name string, data []byte) int64 {
	number, _, _ := bytes.Cut(data, []byte(" "))
	value, err := strconv.ParseInt(string(number), 10, 64)
	if err != nil || !bytes.Equal(data, encode(name, value)) {
		return garbled
	}
	return value
}
