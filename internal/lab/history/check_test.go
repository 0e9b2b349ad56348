package history

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"
)

// parse reads operations written as "client op value start end outcome; ...".
func parse(t *testing.T, text string) History {
	t.Helper()
	var lines strings.Builder
	for op := range strings.SplitSeq(text, ";") {
		f := append(strings.Fields(op), "ok")
		fmt.Fprintf(&lines, `{"object":"x","client":%q,"op":%q,"value":%q,"start":%s,"end":%s,"outcome":%q}`+"\n",
			f[0], f[1], f[2], f[3], f[4], f[5])
	}
	h, err := Read(strings.NewReader(lines.String()))
	if err != nil {
		t.Fatal(err)
	}
	return h
}

func TestVerdicts(t *testing.T) {
	const twoPuts = "w put a 10 20; w put b 30 40; "
	inOrder := Options{CallOrder: true}
	for _, c := range []struct {
		name, ops string
		opts      Options
		want      Problem
	}{
		{name: "stale read", ops: twoPuts + "r get a 41 50", want: StaleValue},
		{name: "equal times are concurrent", ops: twoPuts + "r get a 40 50"},
		{name: "new then old", ops: "w put a 1 2; w put b 3 99; r get b 4 5; s get a 6 7", want: StaleValue},
		{name: "an unknown write lands late", ops: "v put c 1 2 unknown; " + twoPuts + "r get c 50 60"},
		{name: "but only once", ops: "v put c 1 2 unknown; r get c 3 4; " + twoPuts + "r get c 50 60", want: StaleValue},
		{name: "refused write", ops: "w put a 1 2 unavailable; r get a 3 4", want: RefusedWrite},
		{name: "refused and retried", ops: "w put a 1 2 unavailable; w put a 3 4; r get a 5 6"},
		{name: "repeated value", ops: twoPuts + "w put a 50 60", want: Malformed},
		{name: "invented", ops: "r get z 1 2", want: NeverWritten},
		{name: "left over", ops: "r get z 1 2; " + twoPuts + "r get b 50 60", opts: Options{UnknownStart: true}},
		{name: "two left over", ops: "r get y 1 2; r get z 3 4", opts: Options{UnknownStart: true}, want: NeverWritten},
		{name: "left over returns", ops: twoPuts + "r get z 50 60", opts: Options{UnknownStart: true}, want: StaleValue},
		{name: "lost", ops: twoPuts + "r get - 50 60 not_found", want: LostValue},
		{name: "one delete can't serve twice", want: LostValue,
			ops: "d delete - 1 99; " + twoPuts + "r get - 22 24 not_found; r get - 50 60 not_found"},

		{name: "overlapping calls may swap", ops: "w put a 1 9; w put b 2 8; r get a 20 21"},
		{name: "but not one client's", ops: "w put a 1 9; w put b 2 8; r get a 20 21", opts: inOrder, want: NoOrder},
		{name: "in order", ops: "w put a 1 9; w get a 2 9; w put b 3 8; w get b 4 9; r get b 20 21", opts: inOrder},
		{name: "a ghost", ops: "w put a 1 9; w delete - 2 8; r get a 20 21", opts: inOrder, want: NoOrder},
		{name: "misses its own write", ops: "w put a 1 2; w put b 3 9; w get a 4 8", opts: inOrder, want: NoOrder},
		{name: "misses its own first write", ops: "w put a 3 9; w get - 4 8 not_found", opts: inOrder, want: NoOrder},
		{name: "sees its own later write", ops: "w get a 1 9; w put a 2 8", opts: inOrder, want: Overtaken},
		{name: "its reads go back", ops: "w put a 1 2; w put b 3 99; r get b 4 9; r get a 5 8", opts: inOrder, want: NoOrder},
		{name: "a watcher sees a stream go back", opts: inOrder, want: NoOrder,
			ops: "w put a 1 9; w put b 2 9; w put c 3 20; r watch - 0 99 unknown; r update b 5 5; r update a 6 6; r update c 30 30"},
		{name: "an unknown write keeps no order", ops: "w put a 1 2 unknown; w put b 3 4; r get a 5 6", opts: inOrder},

		{name: "a watch lags and catches up", ops: twoPuts + "r watch - 21 99; r update a 50 50; r update b 60 60"},
		{name: "a watch skips", ops: twoPuts + "r watch - 1 99; r update - 2 2 not_found; r update b 60 60"},
		{name: "old first value", ops: twoPuts + "r watch - 41 99 unknown; r update a 50 50", want: StaleValue},
		{name: "a watch goes back", ops: twoPuts + "r watch - 1 99 unknown; r update b 50 50; r update a 60 60", want: NoOrder},
		{name: "older than a get", ops: twoPuts + "r watch - 1 99 unknown; r get b 45 50; r update a 60 60", want: NoOrder},
		{name: "older than its own put", ops: twoPuts + "w watch - 1 99 unknown; w update a 60 60", want: NoOrder},
		{name: "a read can't confirm an update", want: StaleValue,
			ops: "w put a 1 2; w put b 3 99; r watch - 4 99 unknown; r update b 5 5; s get a 6 7"},
		{name: "misses the last value", ops: twoPuts + "r watch - 1 99; r update a 25 25", opts: Options{WatchLag: 50}, want: StaleValue},
		{name: "ends too soon to tell", ops: twoPuts + "r watch - 1 80; r update a 25 25", opts: Options{WatchLag: 50}},
		{name: "misses a delete", ops: "w put a 1 2; w delete - 9 10; r watch - 3 99; r update a 5 5", want: StaleValue},
		{name: "silent", ops: twoPuts + "r watch - 1 99", want: SilentWatch},
		{name: "stray update", ops: twoPuts + "r update a 25 25", want: Malformed},
		{name: "undeleted", want: Resurrected,
			ops: "w put a 1 2; w delete - 9 99; r watch - 3 99 unknown; r update a 5 5; r update - 20 20 not_found; r update a 30 30"},
	} {
		result := Check(parse(t, c.ops), c.opts)
		var got Problem
		if !result.OK() {
			got = result.Violations[0].Problem
		}
		if got != c.want {
			t.Errorf("%s: got %v, want %q", c.name, result.Err(), c.want)
		}
	}
}

func TestCorruptBytesAreNeverLeftOver(t *testing.T) {
	if Check(History{Ops: []Op{{Value: Corrupt}}}, Options{UnknownStart: true}).OK() {
		t.Error("accepted")
	}
}

// busyHistory has about 100 operations of each object under way at once, with
// the times and ids of a real run.
func busyHistory(objects, each, deletePercent int) History {
	rng := rand.New(rand.NewPCG(4, 4))
	var h History
	for object := range objects {
		for _, op := range randomHistory(rng, each, 500_000, 100_000_000, deletePercent, absent) {
			op.Object, op.Client = uint64(object), op.Client%4000
			h.Ops = append(h.Ops, op)
		}
	}
	return h
}

func TestOneStaleReadAmongMany(t *testing.T) {
	h := busyHistory(3, 50_000, 2)
	recorder := NewRecorder()
	var wg sync.WaitGroup
	for part := range 3 {
		wg.Go(func() {
			for _, op := range h.Ops[part*50_000:][:50_000] {
				recorder.Record(op)
			}
		})
	}
	wg.Wait()
	if result := Check(recorder.History(), Options{}); !result.OK() || result.Ops != len(h.Ops) || result.Objects != 3 {
		t.Fatalf("%+v", result)
	}
	old := h.Ops[70_000:]
	for old[0].Kind != Put || old[0].Outcome != OK {
		old = old[1:]
	}
	stale := Op{Object: 1, Value: old[0].Value, Start: old[0].End + 1e9, End: old[0].End + 2e9}
	recorder.Record(stale)
	result := Check(recorder.History(), Options{})
	if len(result.Violations) != 1 || len(result.Violations[0].Ops) > 6 || !strings.Contains(result.Err().Error(), stale.String()) {
		t.Fatalf("got %v, want a short explanation with %v", result.Err(), stale)
	}
}

func BenchmarkCheck(b *testing.B) {
	for _, c := range []struct {
		name                           string
		objects, each, deletes, clocks int
	}{
		{"tiny", 2, 15, 10, 1},
		{"hot", 1, 1_000_000, 0, 1},
		{"hot with deletes", 1, 1_000_000, 5, 1},
		{"hot with 30 clocks", 1, 1_000_000, 0, 30},
		{"wide", 200_000, 100, 0, 1},
	} {
		b.Run(c.name, func(b *testing.B) {
			h := busyHistory(c.objects, c.each, c.deletes)
			for range c.clocks {
				h.Clocks = append(h.Clocks, Clock{Error: 1e6})
			}
			for i := range h.Ops {
				h.Ops[i].Clock = uint16(i % c.clocks)
			}
			for b.Loop() {
				if err := Check(h, Options{}).Err(); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
