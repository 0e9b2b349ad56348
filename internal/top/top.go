// Package top finds the subjects and places that cause the most load, for theseus top and the dashboard. journal/top.md has the reasons.
//
// It keeps a threshold sample. A call that weighs less than the threshold is drawn with a chance in proportion to its weight,
// and then stands for those that weren't. So sums are unbiased, and most calls touch no table and take no lock.
package top

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/core/space"
)

const (
	// periods is how many a report covers.
	periods = 5
	// draws is about how many calls a period keeps, under a steady load. In a surge the threshold is raised after every
	// twice as many, to at least three times what it was. So a period's memory grows only with the logarithm of its load.
	draws = 256
	// bytesPerCall is how many bytes weigh as much as a call.
	bytesPerCall = 2 << 10
	// refusalBoost makes a refusal likelier to be drawn, since an operator wants to see even a few.
	refusalBoost = 8 * bytesPerCall
)

// Tally counts what one server's clients do. It is safe for concurrent use, and the zero value is ready. A nil one counts nothing.
type Tally struct {
	threshold atomic.Int64

	mu      sync.Mutex
	current period
	ended   []period // oldest first. They never change
	began   time.Time
}

// period has amounts, not yet rates.
type period struct {
	total            api.Load
	subjects, places table
	drawn            int
	length           time.Duration
}

func weight(l api.Load) float64 { return l.Calls*bytesPerCall + l.Bytes }

func boosted(l api.Load) float64 { return weight(l) + l.Refusals*refusalBoost }

// Rotate ends a period, and begins the next. It is called about once a second, so that counting a call reads no clock.
func (t *Tally) Rotate(now time.Time) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.current.length = now.Sub(t.began); !t.began.IsZero() {
		t.ended = slices.Concat(t.ended[max(0, len(t.ended)-periods+1):], []period{t.current})
	}
	t.setThreshold()
	t.current, t.began = period{}, now
}

func (t *Tally) setThreshold() { t.threshold.Store(int64(boosted(t.current.total) / draws)) }

// Call counts a call that has ended. Its subject may be empty, and so may its name, which is a qualified one or a prefix.
func (t *Tally) Call(subject, name string, bytes int, err error) {
	l := api.Load{Calls: 1, Bytes: float64(bytes)}
	if err != nil && (errors.Is(err, api.ErrDenied) || errors.Is(err, api.ErrFull) || errors.Is(err, api.ErrUnavailable)) {
		l.Refusals = 1
	}
	t.draw(subject, name, l)
}

// Event counts what a watch is sent.
func (t *Tally) Event(subject, name string, bytes int) {
	t.draw(subject, name, api.Load{Bytes: float64(bytes)})
}

func (t *Tally) draw(subject, name string, l api.Load) {
	if t == nil {
		return
	}
	if w, threshold := boosted(l), float64(t.threshold.Load()); rand.Float64()*threshold < w {
		t.keep(subject, name, times(l, max(1, threshold/w)))
	}
}

func (t *Tally) keep(subject, name string, l api.Load) {
	in, plain := space.Split(name)
	place := space.PlaceOf(plain)
	t.mu.Lock()
	defer t.mu.Unlock()
	p := &t.current
	if p.drawn == 0 {
		p.subjects, p.places = table{}, table{}
	}
	if p.total = plus(p.total, l); subject != "" {
		p.subjects.add(key{name: subject}, l)
	}
	if place != "" && len(name) <= api.MaxName+space.MaxQualifier { // a call may be refused before its name is checked
		p.places.add(key{strings.Clone(in), strings.Clone(place)}, l) // a frontend may reuse the bytes
	}
	if p.drawn++; p.drawn%(2*draws) == 0 {
		t.setThreshold()
	}
}

// Objects returns a data path whose calls count as a subject's.
func (t *Tally) Objects(subject string, objects api.Objects) api.Objects {
	return &counted{t, subject, objects}
}

type counted struct {
	tally   *Tally
	subject string
	objects api.Objects
}

func (c *counted) Do(req api.Request, done func(api.Result)) {
	name, sent := req.Name, len(req.Value)
	for _, s := range req.Steps {
		sent += len(s.Value)
	}
	c.objects.Do(req, func(res api.Result) {
		bytes := sent + len(res.Value)
		if res.Receipt != nil {
			bytes += res.Receipt.Bytes()
		}
		c.tally.Call(c.subject, name, bytes, res.Err)
		done(res)
	})
}

func (c *counted) List(ctx context.Context, prefix, cursor string, limit int) (api.Page, error) {
	page, err := c.objects.List(ctx, prefix, cursor, limit)
	bytes := 0
	for _, name := range page.Names {
		bytes += len(name)
	}
	c.tally.Call(c.subject, prefix, bytes, err)
	return page, err
}
