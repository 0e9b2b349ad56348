package top

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/core/space"
)

// A surge comes out of a quiet spell, and nearly every call has a subject and a name of its own. The margins are about ten standard deviations.
func TestABusyTallyIsSmallAndFindsTheHeavy(t *testing.T) {
	var tally Tally
	now := time.Now()
	tally.Rotate(now)
	for range periods {
		for i := range 100_000 {
			switch {
			case i%10_000 == 0:
				tally.Call("uploader", "{art}/a", 4<<20, nil)
			case i%4 == 0:
				tally.Call("greedy", "{room}/a", 0, nil)
			default:
				tally.Call(fmt.Sprint(i), fmt.Sprint(i), 0, nil)
			}
		}
		if kept := len(tally.current.subjects) + len(tally.current.places); kept > 32*draws {
			t.Fatalf("a period keeps %d keys", kept)
		}
		now = now.Add(time.Second)
		tally.Rotate(now)
	}
	near := func(got, want float64) bool { return want*0.4 < got && got < want*1.6 }
	got := tally.Report()
	for _, rows := range [][]api.LoadRow{got.Subjects, got.Places} {
		calls, bytes := rows[0].Load, rows[1].Load
		if calls.Bytes > 0 {
			calls, bytes = bytes, calls
		}
		if !near(calls.Calls, 25_000) || math.Round(bytes.Bytes) != 40<<20 || !near(got.Total.Calls, 100_000) {
			t.Errorf("of %+v, the heaviest are %+v", got.Total, rows[:2])
		}
	}
}

func TestAReportHasTheRatesOfTheLastPeriods(t *testing.T) {
	var tally Tally
	now := time.Now()
	second := func(calls func()) {
		calls()
		now = now.Add(time.Second)
		tally.Rotate(now)
	}
	tally.Rotate(now)
	second(func() { tally.Call("gone", "{old}/a", 1, nil) })
	for range periods {
		second(func() {
			tally.Call("ada", "{room}/a", 10, nil)
			tally.Call("ada", "x{room}/b", 0, api.ErrNotFound)
			tally.Call("ada", space.Qualify("paris", "{room}/a"), 0, api.ErrDenied)
			tally.Call("bo", "", 0, api.ErrFull)
			tally.Event("bo", "loose", 100_000)
		})
	}
	one := tally.Report()
	got := Sum([]api.Top{one, one})
	row := func(in, name string, calls, bytes, refusals float64) api.LoadRow {
		return api.LoadRow{Name: name, Space: in, Load: api.Load{Calls: calls, Bytes: bytes, Refusals: refusals}}
	}
	want := api.Top{
		Total:    api.Load{Calls: 8, Bytes: 200_020, Refusals: 4},
		Subjects: []api.LoadRow{row("", "bo", 2, 200_000, 2), row("", "ada", 6, 20, 2)},
		Places:   []api.LoadRow{row("", "loose", 0, 200_000, 0), row("", "{room}", 4, 20, 0), row("paris", "{room}", 2, 0, 2)},
	}
	if got, want := fmt.Sprintf("%.9v", got), fmt.Sprintf("%.9v", want); got != want {
		t.Errorf("got  %s\nwant %s", got, want)
	}
}

func TestAReportIsSmall(t *testing.T) {
	var tally Tally
	tally.Rotate(time.Now())
	for i := range 2 * Rows {
		tally.Call(fmt.Sprint(i, strings.Repeat("é", 4000)), fmt.Sprint(i, strings.Repeat("a\xff", 500)), i, nil)
	}
	tally.Rotate(time.Now())
	got := Sum([]api.Top{tally.Report()})
	rows := slices.Concat(got.Subjects, got.Places)
	if len(rows) != 2*Rows || slices.ContainsFunc(rows, func(r api.LoadRow) bool { return len(r.Name) > longestName+3 || !strings.HasSuffix(r.Name, "…") }) {
		t.Errorf("the rows are %v", rows)
	}
}

type answering struct{ api.Objects }

func (answering) Do(_ api.Request, done func(api.Result)) { done(api.Result{}) }

// BenchmarkCall is all that counting adds to a call, at 50,000 calls a period, with one report for each.
func BenchmarkCall(b *testing.B) {
	for _, size := range [][2]int{{100, 10}, {10_000, 1000}, {10_000, 1_000_000}} {
		b.Run(fmt.Sprintf("subjects=%d,places=%d", size[0], size[1]), func(b *testing.B) {
			var tally Tally
			paths, names := make([]api.Objects, size[0]), make([]string, size[1])
			for i := range paths {
				paths[i] = tally.Objects(fmt.Sprint("headset-", i), answering{})
			}
			for i := range names {
				names[i] = fmt.Sprint("{room-", i, "}/players/ada/pose")
			}
			b.ReportAllocs()
			for i := 0; b.Loop(); i++ {
				paths[rand.N(len(paths))].Do(api.Request{Op: api.Get, Name: names[rand.N(len(names))]}, func(api.Result) {})
				if i%50_000 == 0 {
					tally.Rotate(time.Now())
					tally.Report()
				}
			}
		})
	}
}
