package sim

import (
	"maps"
	"strings"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/core/feed"
	"github.com/theseus-mem/theseus/internal/core/node"
)

// readPlaceSlowly reads a place of several pages as a backup does. Each answer takes a while to arrive, and so many transfers commit meanwhile.
// It reports whether the reader gave up because the place changed too fast. Pages and the history are scaled down.
func readPlaceSlowly(t *testing.T, transit time.Duration, transfers int) (outrun bool) {
	t.Helper()
	m := plain
	m.Limits.Place.PageBytes, m.Limits.Place.HistoryBytes = 100, 4000
	playBank(t, m, func(s scene, o *place) {
		p := s.machines[0].proc
		for range 10 {
			s.trade(p, o, transfer)
		}
		do := func(req api.Request, done func(api.Result)) {
			call := node.Request{Op: node.SnapshotPage, Name: req.Name, Prefix: req.Range.Prefix, After: req.Range.After}
			if req.Op == api.Replay {
				call.Op, call.Cursor, call.Known.Time = node.Replay, feed.Cursor(req.Range.Cursor), req.Range.Until
			}
			res := resultOf(*s.ask(p, call))
			step := transit / time.Duration(transfers+1)
			for range transfers {
				s.runFor(step)
				s.trade(p, o, transfer)
			}
			s.runFor(step)
			done(res)
		}
		api.PlaceReader{Do: do, Name: o.prefix, Prefix: o.prefix}.Read(func(state *api.PlaceState, err error) {
			if outrun = err != nil; outrun && !strings.Contains(err.Error(), "changed faster") {
				s.failf("the reading fails: %v", err)
			}
			if outrun {
				return
			}
			want := map[string]string{}
			for _, c := range o.commits[:o.upTo(state.Cursor.Next)] {
				for _, v := range c.Commit {
					if want[v.Name] = string(v.Tag.Append(nil)); v.Value.Deleted || !strings.HasPrefix(v.Name, o.prefix) {
						delete(want, v.Name)
					}
				}
			}
			if !maps.EqualFunc(state.Objects, want, func(got api.Object, version string) bool { return string(got.Version) == version }) {
				s.failf("the reader has %v, and not %x", state.Objects, want)
			}
		})
	})
	return outrun
}

func TestAPlaceIsReadThoughItsWritesOutgrowItsHistory(t *testing.T) {
	if readPlaceSlowly(t, time.Second, 1) {
		t.Error("one transfer for each page outruns the reader")
	}
	if readPlaceSlowly(t, time.Second, 100) {
		t.Error("the place keeps its size, but is never read to its end")
	}
}

func TestASeldomWrittenPlaceIsReadOverASlowLink(t *testing.T) {
	if readPlaceSlowly(t, 12*time.Second, 0) || readPlaceSlowly(t, time.Second, 1) {
		t.Error("the reader gives up on an idle place, or on a quick link")
	}
	if readPlaceSlowly(t, 12*time.Second, 1) {
		t.Error("with one transfer in 12 s, the place changed faster than it could be read")
	}
}
