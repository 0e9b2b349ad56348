package watch_test

import (
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
	"weak"

	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/frontend/watch"
)

// Index looks at once, and answers after the delay.
func (d *distant) Index(prefix, after string, known []api.Hint, timeout time.Duration, done func(api.Hints)) {
	d.mu.Lock()
	delay, down := d.delay(0), d.down
	d.mu.Unlock()
	d.Store.Index(prefix, after, known, timeout, func(h api.Hints) {
		for i := range h.Hints {
			h.Hints[i].Agreed = d.agreed
		}
		if down {
			h = api.Hints{Err: api.ErrUnavailable}
		}
		time.AfterFunc(delay, func() { done(h) })
	})
}

// deaf is a store whose nearest copy misses every write.
type deaf struct{ *distant }

func (deaf) Follow(_ string, _ api.Cursor, _ time.Duration, done func(api.Hints)) {
	time.AfterFunc(500*time.Millisecond, func() { done(api.Hints{}) })
}

func (s scene) set(name, value string) {
	s.Apply(api.Request{Op: api.Put, Name: "{p}/" + name, Value: []byte(value)})
}

func (s scene) remove(name string) { s.Apply(api.Request{Op: api.Delete, Name: "{p}/" + name}) }

// viewer takes a place's batches only when asked to, and checks their order.
type viewer struct {
	t        *testing.T
	watch    *watch.PlaceWatch
	hasState bool
	values   map[string]string
	versions map[string]string
	entries  int
	err      error
}

func (s scene) view() *viewer {
	w, err := s.hub.WatchPlace("{p}/", nil, func() {})
	if err != nil {
		s.t.Fatal(err)
	}
	s.t.Cleanup(w.Stop)
	return &viewer{t: s.t, watch: w, values: map[string]string{}, versions: map[string]string{}}
}

func (v *viewer) take() map[string]string {
	synctest.Wait()
	for {
		var b *watch.Batch
		if b, v.err = v.watch.Next(); b == nil {
			return v.values
		}
		if b.State == v.hasState {
			v.t.Errorf("a batch with State %v came out of turn", b.State)
		}
		v.hasState = v.hasState || !b.More
		for _, e := range b.Entries {
			name := strings.TrimPrefix(e.Name, "{p}/")
			if len(e.Version) > 0 && string(e.Version) <= v.versions[name] {
				v.t.Errorf("%s went from %x to %x", name, v.versions[name], e.Version)
			}
			v.entries++
			v.versions[name] = max(v.versions[name], string(e.Version))
			if v.values[name] = string(e.Value); e.Deleted {
				delete(v.values, name)
			}
		}
	}
}

func (v *viewer) wantAfter(wait time.Duration, want string) {
	v.t.Helper()
	time.Sleep(wait)
	if got := fmt.Sprint(v.take()); got != "map["+want+"]" || !v.hasState {
		v.t.Errorf("got %s, want %s; has the state: %v; %v", got, want, v.hasState, v.err)
	}
}

const trip = 80 * time.Millisecond

func TestAPlaceArrivesInOneRoundTripAndSoDoesEachChange(t *testing.T) {
	play(t, always(trip), func(s scene) {
		s.set("a", "1")
		s.set("b", "1")
		s.set("gone", "1")
		s.remove("gone")
		v := s.view()
		v.wantAfter(trip, "a:1 b:1")
		s.set("c", "1")
		s.set("a", "2")
		s.remove("b")
		v.wantAfter(trip+30*time.Millisecond, "a:2 c:1")
		time.Sleep(time.Second)
		if reads := s.readsDuring(10 * time.Second); reads > 0 {
			t.Errorf("%d reads of a quiet place", reads)
		}
	})
}

func TestWhatTheNearestCopyMissesIsFound(t *testing.T) {
	play(t, always(trip), func(s scene) {
		s.hub = watch.NewHub(deaf{s.distant})
		s.set("a", "1")
		s.set("b", "1")
		first := s.view()
		first.wantAfter(2*trip, "a:1 b:1")
		s.set("a", "2")
		s.remove("b")
		s.Forget("{p}/b") // its tombstone is collected before anyone has seen it
		s.view().wantAfter(3*trip, "a:2")
		s.set("c", "1")
		first.wantAfter(2*time.Second, "a:2 c:1")
	})
}

func TestANewWatcherIsNotGivenAnEarlierCheck(t *testing.T) {
	play(t, always(trip), func(s scene) {
		s.hub = watch.NewHub(deaf{s.distant})
		s.view()
		time.Sleep(trip / 2)
		s.set("a", "1")
		late := s.view()
		if time.Sleep(trip); len(late.take()) == 0 && late.hasState {
			t.Error("the state lacks an object that was written before the watch began")
		}
		late.wantAfter(trip, "a:1")
	})
}

// Reads end out of order, tombstones are collected, and one watcher takes nothing for long.
func TestPlaceWatchersOnlyGoForwardAndEndUpToDate(t *testing.T) {
	churnPlace(t, func(first *viewer) {
		for range 30 {
			time.Sleep(100 * time.Millisecond)
			first.take()
		}
	})
	// While all its watchers are behind, a place checks only every 2.5 s. The index and the read then take up to 0.3 s each.
	churnPlace(t, func(*viewer) { time.Sleep(3500 * time.Millisecond) })
}

func churnPlace(t *testing.T, rest func(first *viewer)) {
	play(t, func(int) time.Duration { return rand.N(300 * time.Millisecond) }, func(s scene) {
		truth, viewers, slow := map[string]string{}, []*viewer{}, s.view()
		for i := range 3000 {
			if name := fmt.Sprint(rand.N(10)); rand.N(4) > 0 {
				truth[name] = fmt.Sprint(i)
				s.set(name, truth[name])
			} else if delete(truth, name); rand.N(2) == 0 {
				s.remove(name)
			} else {
				s.Forget("{p}/" + name)
			}
			if time.Sleep(rand.N(10 * time.Millisecond)); i%300 == 0 {
				viewers = append(viewers, s.view())
			}
			for _, v := range viewers {
				v.take()
			}
		}
		rest(viewers[0])
		for _, v := range append(viewers, slow) {
			if got := v.take(); !maps.Equal(got, truth) {
				t.Errorf("got %v, want %v; %v", got, truth, v.err)
			}
		}
		if slow.entries > 20 {
			t.Errorf("the slow watcher was sent %d entries", slow.entries)
		}
	})
}

func TestAPlaceThatCannotBeReadOrIsTooLargeEndsItsWatches(t *testing.T) {
	play(t, always(trip), func(s scene) {
		v := s.view()
		v.wantAfter(trip, "")
		for i := range api.MaxPlaceBytes/api.MaxValue + 1 {
			s.set(fmt.Sprint(i), strings.Repeat("x", api.MaxValue))
		}
		time.Sleep(time.Second)
		if v.take(); !errors.Is(v.err, api.ErrPlaceTooLarge) {
			t.Errorf("a place that is too large gave %v", v.err)
		}
	})
	play(t, always(trip), func(s scene) {
		s.down = true
		v := s.view()
		time.Sleep(3 * time.Second)
		if v.take(); !errors.Is(v.err, api.ErrUnavailable) || v.hasState {
			t.Errorf("a server that is cut off gave %v", v.err)
		}
	})
}

// The mirror hears of the new scene before it has read that the old one is gone.
func TestAChangeOfSceneWithinTheLimitsEndsNoWatch(t *testing.T) {
	for objects, size := range map[int]int{20: api.MaxValue, api.MaxPlaceObjects * 2 / 3: 1} {
		play(t, always(trip), func(s scene) {
			value := strings.Repeat("x", size)
			for i := range objects {
				s.set(fmt.Sprint("old/", i), value)
			}
			v := s.view()
			time.Sleep(2 * time.Second)
			v.take()
			for i := range objects {
				s.remove(fmt.Sprint("old/", i))
			}
			for i := range objects {
				s.set(fmt.Sprint("new/", i), value)
			}
			time.Sleep(5 * time.Second)
			if values := v.take(); v.err != nil || len(values) != objects || values["new/0"] != value {
				t.Errorf("the watcher has %d of %d objects: %v", len(values), objects, v.err)
			}
		})
	}
}

// early is a store whose index has the next write's version, as a copy's has before it has synced that write.
type early struct{ *distant }

func (e early) Index(prefix, after string, known []api.Hint, timeout time.Duration, done func(api.Hints)) {
	next := binary.BigEndian.AppendUint64(nil, uint64(e.Writes()+1))
	e.distant.Index(prefix, after, known, timeout, func(api.Hints) { done(api.Hints{Hints: []api.Hint{{Name: "{p}/a", Version: next}}}) })
}

func TestAVersionThatWasListedTooEarlyIsStillReadAtOnce(t *testing.T) {
	play(t, always(trip), func(s scene) {
		s.hub = watch.NewHub(early{s.distant})
		v := s.view()
		v.wantAfter(3*trip, "")
		s.set("a", "1")
		v.wantAfter(trip+30*time.Millisecond, "a:1")
	})
}

func TestAWatcherKeepsNoBatchThatItHasTaken(t *testing.T) {
	play(t, always(trip), func(s scene) {
		for i := range 3 {
			s.set(fmt.Sprint(i), strings.Repeat("x", 200<<10))
		}
		v := s.view()
		time.Sleep(2 * trip)
		first, _ := v.watch.Next()
		if first == nil || !first.More {
			t.Fatal("the state didn't come in several batches")
		}
		taken := weak.Make(first)
		if runtime.GC(); taken.Value() != nil {
			t.Error("the first batch, and with it its encodings, is kept until the last has been taken")
		}
	})
}

func TestAWatcherThatIsPartlyCaughtUpGoesOnlyForward(t *testing.T) {
	play(t, always(time.Millisecond), func(s scene) {
		v := s.view()
		v.wantAfter(time.Second, "")
		for _, value := range []string{"1", "2"} {
			s.set("ball", value)
			time.Sleep(time.Second)
		}
		synctest.Wait()
		v.watch.Next()
		s.set("ball", "3")
		v.wantAfter(5*time.Second, "ball:3")
	})
}

// Keyspace notifications rest on this: every change is followed by a notification.
func TestAnObjectThatCameAndWentUnseenIsSentAsDeleted(t *testing.T) {
	play(t, always(trip), func(s scene) {
		s.set("earlier", "1")
		s.remove("earlier")
		v := s.view()
		v.wantAfter(2*trip, "")
		s.set("brief", "1")
		s.remove("brief")
		v.wantAfter(2*trip, "")
		s.Forget("{p}/brief") // the collection of a tombstone is no change
		if v.wantAfter(5*time.Second, ""); v.entries != 1 || v.versions["brief"] == "" {
			t.Errorf("got %d entries, of %q, and want only the deletion of brief", v.entries, v.versions)
		}
	})
}

// paged is a store whose index has only agreed versions, a page at a time.
type paged struct{ deaf }

func (e paged) Index(prefix, after string, _ []api.Hint, timeout time.Duration, done func(api.Hints)) {
	e.distant.Index(prefix, "", nil, timeout, func(h api.Hints) {
		h.Hints = slices.DeleteFunc(h.Hints, func(hint api.Hint) bool { return hint.Name <= after })
		slices.SortFunc(h.Hints, func(a, b api.Hint) int { return strings.Compare(a.Name, b.Name) })
		h.Hints, h.More = h.Hints[:min(len(h.Hints), 9000)], len(h.Hints) > 9000
		for i := range h.Hints {
			h.Hints[i].Agreed = true
		}
		done(h)
	})
}

func TestTombstonesAreNotReadAndDoNotFillAPlace(t *testing.T) {
	play(t, always(time.Millisecond), func(s scene) {
		s.hub = watch.NewHub(paged{deaf{s.distant}})
		for i := range api.MaxPlaceBytes / 900 {
			s.remove(fmt.Sprintf("%01000d", i))
		}
		s.set("a", "1")
		v := s.view()
		if reads := s.readsDuring(time.Second); reads > 1 {
			t.Errorf("%d reads of one object", reads)
		}
		v.wantAfter(0, "a:1")
	})
}

// overdue is a store whose objects are all past their time, and have yet to be swept.
type overdue struct{ *distant }

func markOverdue(done func(api.Hints)) func(api.Hints) {
	return func(h api.Hints) {
		for i := range h.Hints {
			h.Hints[i].Overdue = !h.Hints[i].Deleted
		}
		done(h)
	}
}

func (o overdue) Index(prefix, after string, known []api.Hint, timeout time.Duration, done func(api.Hints)) {
	o.distant.Index(prefix, after, known, timeout, markOverdue(done))
}

func (o overdue) Follow(prefix string, cursor api.Cursor, timeout time.Duration, done func(api.Hints)) {
	o.distant.Follow(prefix, cursor, timeout, markOverdue(done))
}

func TestAMassExpiryCostsAPlaceFewReads(t *testing.T) {
	for _, watchedBefore := range []bool{true, false} {
		play(t, always(trip), func(s scene) {
			for i := range 1000 {
				s.set(fmt.Sprint(i), "1")
			}
			var v *viewer
			s.agreed = true
			if watchedBefore {
				v = s.view()
				time.Sleep(time.Second)
			} else {
				s.hub = watch.NewHub(overdue{s.distant})
			}
			time.AfterFunc(2*trip, func() {
				for i := range 1000 {
					s.remove(fmt.Sprint(i))
				}
			})
			if !watchedBefore {
				v = s.view()
			}
			if reads := s.readsDuring(5 * trip); reads > 100 {
				t.Errorf("%d reads, with watchedBefore %v", reads, watchedBefore)
			}
			v.wantAfter(0, "")
		})
	}
}

func TestAMassExpiryThatIsHeardOfInLotsCostsFewReads(t *testing.T) {
	play(t, always(trip), func(s scene) {
		for i := range 1000 {
			s.set(fmt.Sprint(i), "1")
		}
		s.agreed = true
		v := s.view()
		time.Sleep(time.Second)
		time.AfterFunc(2*trip, func() {
			for i := range 1000 {
				if s.remove(fmt.Sprint(i)); i == 60 || i == 120 {
					synctest.Wait()
				}
			}
		})
		if reads := s.readsDuring(5 * trip); reads > 100 {
			t.Errorf("%d reads", reads)
		}
		v.wantAfter(0, "")
	})
}

func TestAnOverdueObjectThatNoSweepTakesIsRead(t *testing.T) {
	play(t, always(trip), func(s scene) {
		s.hub = watch.NewHub(overdue{s.distant})
		s.set("a", "1")
		s.view().wantAfter(time.Second+4*trip, "a:1")
	})
}

// frozen is a store that a server can't hear for a while, as if the server were paused.
type frozen struct {
	*distant
	until *atomic.Int64
}

func (f frozen) Follow(prefix string, cursor api.Cursor, timeout time.Duration, done func(api.Hints)) {
	time.Sleep(time.Until(time.Unix(0, f.until.Load())))
	f.distant.Follow(prefix, cursor, timeout, done)
}

func (f frozen) Do(req api.Request, done func(api.Result)) {
	time.Sleep(time.Until(time.Unix(0, f.until.Load())))
	f.distant.Do(req, done)
}

func TestAWatchEndsIfAnObjectMayHaveComeAndGoneUnseen(t *testing.T) {
	for pause, ends := range map[time.Duration]bool{5 * time.Second: false, 40 * time.Second: true} {
		play(t, always(trip), func(s scene) {
			var until atomic.Int64
			s.hub = watch.NewHub(frozen{s.distant, &until})
			plain, needy, object := s.view(), s.view(), s.watch(0)
			needy.watch.NeedEveryChange()
			time.Sleep(time.Minute + 300*time.Millisecond) // so that no check is under way
			until.Store(time.Now().Add(pause).UnixNano())
			time.Sleep(pause + 2*time.Second)
			plain.wantAfter(0, "")
			if needy.take(); (needy.err != nil) != ends || plain.err != nil || slices.Contains(object(), "ended") != ends {
				t.Errorf("after %v, the place's watches have %v and %v, and the object's %v", pause, needy.err, plain.err, object())
			}
		})
	}
}

// unmade is a store whose space exists only once it has been made.
type unmade struct {
	*distant
	made *atomic.Bool
}

func (u unmade) Index(prefix, after string, known []api.Hint, timeout time.Duration, done func(api.Hints)) {
	if u.made.Load() {
		u.distant.Index(prefix, after, known, timeout, done)
	} else {
		time.AfterFunc(trip, func() { done(api.Hints{Err: api.NoSpace("new")}) })
	}
}

func TestALaterWatcherIsNotToldThatThereIsNoSuchSpace(t *testing.T) {
	play(t, always(trip), func(s scene) {
		store := unmade{s.distant, new(atomic.Bool)}
		s.hub = watch.NewHub(store)
		earlier := s.view()
		time.Sleep(trip / 2)
		store.made.Store(true)
		s.set("a", "1")
		s.view().wantAfter(5*trip, "a:1")
		if earlier.take(); !errors.Is(earlier.err, api.ErrNoSpace) {
			t.Errorf("the earlier watcher got %v", earlier.err)
		}
	})
}
