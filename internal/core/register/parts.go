package register

import (
	"slices"
	"strings"
	"time"

	"github.com/theseus-mem/theseus/internal/core/logs"
	"github.com/theseus-mem/theseus/internal/core/space"
	"github.com/theseus-mem/theseus/internal/core/timing"
	"github.com/theseus-mem/theseus/internal/plant"
)

// partLasts is how long a part is counted after its last use.
const partLasts = 5 * timing.Stall

// Amount is some objects, and the bytes of their values.
type Amount struct{ Objects, Bytes int }

// Plus is the sum of two amounts.
func (a Amount) Plus(b Amount) Amount { return Amount{a.Objects + b.Objects, a.Bytes + b.Bytes} }

// Minus may be negative.
func (a Amount) Minus(b Amount) Amount { return Amount{a.Objects - b.Objects, a.Bytes - b.Bytes} }

func (a Amount) atLeast(b Amount) Amount {
	return Amount{max(a.Objects, b.Objects), max(a.Bytes, b.Bytes)}
}

// AmountOf is what a value counts as. A log is one object. Its entries count as bytes alone, so an empty one is charged for its name.
func AmountOf(name string, size int) Amount {
	if logs.IsRecord(name) && !logs.IsHead(name) {
		return Amount{Bytes: size + len(name)}
	}
	return Amount{1, size}
}

// Amount is nothing unless the object exists.
func (e Entry) Amount() Amount {
	if e.Tag.IsZero() || e.Deleted {
		return Amount{}
	}
	return AmountOf(e.Name, e.Size)
}

// Part counts what a copy has under one prefix in a place, and what has been let in and is yet to come.
//
// Invariant: taken is a sum over the names that the part covers, of what each has or of what is reserved for it, whichever is more.
type Part struct {
	index    *index
	span     logs.Span
	taken    Amount
	reserved map[string]reservation // by name
	usedAt   time.Duration
}

// reservation is the most that some writes under way would make of one name.
type reservation struct {
	Amount
	writes int
}

// parts are those that have been asked for lately.
type parts struct {
	byPlace map[string][]*Part
	sweptAt time.Duration
}

// Part begins to count a prefix, which must have a whole tag, unless that is being counted already.
func (x *index) Part(prefix string, now time.Duration) *Part {
	x.parts.sweep(now)
	inPlace := x.parts.byPlace[space.PlaceOf(prefix)]
	i := slices.IndexFunc(inPlace, func(p *Part) bool { return p.span.Prefix == prefix })
	if i < 0 {
		p := &Part{index: x, span: logs.Span{Prefix: strings.Clone(prefix), WithLogs: true}, reserved: map[string]reservation{}}
		for _, run := range p.span.Runs() {
			for name := range x.sorted.Under(run, "") {
				p.taken = p.taken.Plus(x.Entry(name).Amount())
			}
		}
		i, inPlace = len(inPlace), append(inPlace, p)
		x.parts.byPlace[space.PlaceOf(p.span.Prefix)] = inPlace
	}
	inPlace[i].usedAt = now
	return inPlace[i]
}

func (ps *parts) sweep(now time.Duration) {
	if ps.byPlace == nil {
		ps.byPlace = map[string][]*Part{}
	}
	if now-ps.sweptAt < partLasts {
		return
	}
	ps.sweptAt = now
	for place, inPlace := range ps.byPlace {
		if ps.byPlace[place] = slices.DeleteFunc(inPlace, func(p *Part) bool { return now-p.usedAt > partLasts }); len(ps.byPlace[place]) == 0 {
			delete(ps.byPlace, place)
		}
	}
}

func (ps *parts) noteChange(old, e Entry) {
	for _, p := range ps.byPlace[space.PlaceOf(e.Name)] {
		if p.Covers(e.Name) && (!e.Deleted || plant.Bug != "a delete gives a part no room back") {
			r := p.reserved[e.Name].Amount
			p.taken = p.taken.Minus(old.Amount().atLeast(r)).Plus(e.Amount().atLeast(r))
		}
	}
}

// Covers is true of the records of the part's logs too.
func (p *Part) Covers(name string) bool { return p.span.Covers(name) }

// Taken is all that is stored or reserved.
func (p *Part) Taken() Amount { return p.taken }

// TakenBy is one name's share of Taken.
func (p *Part) TakenBy(name string) Amount {
	return p.index.Entry(name).Amount().atLeast(p.reserved[name].Amount)
}

// Reserve keeps room for a write, until Release.
func (p *Part) Reserve(name string, room Amount) {
	r := p.reserved[name]
	p.setReserved(name, reservation{r.atLeast(room), r.writes + 1})
}

// Release undoes one Reserve. The room is kept while any write of the name needs some.
func (p *Part) Release(name string) {
	r := p.reserved[name]
	p.setReserved(name, reservation{r.Amount, r.writes - 1})
}

func (p *Part) setReserved(name string, r reservation) {
	before := p.TakenBy(name)
	if p.reserved[name] = r; r.writes == 0 {
		delete(p.reserved, name)
	}
	p.taken = p.taken.Minus(before).Plus(p.TakenBy(name))
}
