package top

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/theseus-mem/theseus/internal/api"
)

const (
	// Rows is the most that a report has of each kind.
	Rows = 50
	// longestName keeps a report within a frame, however its names are escaped.
	longestName = 256
)

// Report sums up the last few periods.
func (t *Tally) Report() api.Top {
	t.mu.Lock()
	ended := t.ended
	t.mu.Unlock()
	var length time.Duration
	for _, p := range ended {
		length += p.length
	}
	perSecond := 1 / max(length, time.Millisecond).Seconds()
	var total api.Load
	subjects, places := table{}, table{}
	for _, p := range ended {
		total = plus(total, times(p.total, perSecond))
		subjects.take(p.subjects, perSecond)
		places.take(p.places, perSecond)
	}
	return api.Top{Total: total, Subjects: subjects.heaviest(), Places: places.heaviest()}
}

// Sum adds up the reports of several servers.
func Sum(reports []api.Top) api.Top {
	var total api.Load
	subjects, places := table{}, table{}
	for _, r := range reports {
		total = plus(total, r.Total)
		subjects.takeRows(r.Subjects)
		places.takeRows(r.Places)
	}
	return api.Top{Total: total, Subjects: subjects.heaviest(), Places: places.heaviest(), Missing: []string{}}
}

func times(l api.Load, factor float64) api.Load {
	return api.Load{Calls: l.Calls * factor, Bytes: l.Bytes * factor, Refusals: l.Refusals * factor}
}

func plus(a, b api.Load) api.Load {
	return api.Load{Calls: a.Calls + b.Calls, Bytes: a.Bytes + b.Bytes, Refusals: a.Refusals + b.Refusals}
}

// key is a subject, or a place in a space.
type key struct{ space, name string }

type table map[key]api.Load

func (t table) add(k key, l api.Load) { t[k] = plus(t[k], l) }

func (t table) take(from table, factor float64) {
	for k, l := range from {
		t.add(k, times(l, factor))
	}
}

func (t table) takeRows(rows []api.LoadRow) {
	for _, row := range rows {
		t.add(key{row.Space, row.Name}, row.Load)
	}
}

func (t table) heaviest() []api.LoadRow {
	rows := make([]api.LoadRow, 0, len(t))
	for k, load := range t {
		rows = append(rows, api.LoadRow{Name: k.name, Space: k.space, Load: load})
	}
	slices.SortFunc(rows, func(a, b api.LoadRow) int {
		if order := cmp.Compare(weight(b.Load), weight(a.Load)); order != 0 {
			return order
		}
		return cmp.Or(cmp.Compare(a.Name, b.Name), cmp.Compare(a.Space, b.Space))
	})
	rows = rows[:min(len(rows), Rows)]
	for i, row := range rows {
		rows[i].Name, rows[i].Space = shortened(row.Name), shortened(row.Space)
	}
	return rows
}

// shortened leaves alone what it has shortened before.
func shortened(name string) string {
	const ellipsis = "…"
	if name = strings.ToValidUTF8(name, "\uFFFD"); len(name) <= longestName+len(ellipsis) {
		return name
	}
	return strings.ToValidUTF8(name[:longestName], "") + ellipsis
}
