package watch_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/auth"
	"github.com/theseus-mem/theseus/internal/frontend/frontendtest"
	"github.com/theseus-mem/theseus/internal/frontend/watch"
	"github.com/theseus-mem/theseus/internal/ops/credentials"
)

// subjects returns a maker of passes that may read everything, at so many requests a second.
func subjects(t *testing.T) func(name string, requests int) *auth.Pass {
	check := func(err error) {
		if err != nil {
			panic(err) // t is not the caller's
		}
	}
	dir := t.TempDir()
	authority, err := credentials.New(dir, nil)
	check(err)
	keys, err := auth.Open(auth.Files{Dir: authority.Path(credentials.ServerDir)})
	check(err)
	gate := auth.NewGate(keys)
	return func(name string, requests int) *auth.Pass {
		token, err := credentials.Token(dir, auth.Grant{Subject: name, Expires: time.Now().Add(time.Hour), Read: []string{""}, Limits: auth.Limits{RequestsPerSecond: requests}})
		check(err)
		pass, err := gate.Enter(token)
		check(err)
		return pass
	}
}

// Every write falls in all of one subject's places, and another subject watches the outermost too.
func TestOverlappingPlacesAreReadOnlyAsFastAsIsPaidFor(t *testing.T) {
	const places, names, requests, paidFor = 20, 10, 50, 8 * 50
	enter := subjects(t)
	play(t, always(10*time.Millisecond), func(s scene) {
		stem := strings.Repeat("a", places)
		view := func(pass *auth.Pass, depth int) *viewer {
			w, err := s.hub.WatchPlace("{p}/"+stem[:depth], pass, func() {})
			if err != nil {
				s.t.Fatal(err)
			}
			s.t.Cleanup(w.Stop)
			time.Sleep(time.Second / 4)
			return &viewer{t: s.t, watch: w, values: map[string]string{}, versions: map[string]string{}}
		}
		greedy, viewers := enter("greedy", requests), []*viewer{view(enter("modest", 0), 0)}
		for depth := range places {
			viewers = append(viewers, view(greedy, depth))
		}
		const rounds, gap = 100, 100 * time.Millisecond
		reads, last := 0, fmt.Sprint(rounds-1)
		for round := range rounds {
			for n := range names {
				s.set(fmt.Sprint(stem, n), fmt.Sprint(round))
			}
			reads += s.readsDuring(gap)
			for _, v := range viewers {
				v.take()
			}
			if got := viewers[0].values[stem+"0"]; got != fmt.Sprint(round) {
				s.t.Fatalf("in round %d, the modest subject has %q", round, got)
			}
		}
		if most := rounds*names + 12*paidFor; reads > most { // ten seconds, a burst and a debt
			s.t.Errorf("%d reads, where %d were paid for", reads, most)
		}
		time.Sleep(5 * time.Second)
		for i, v := range viewers {
			if v.take(); v.take()[stem+"0"] != last || v.err != nil {
				s.t.Errorf("watcher %d ends with %v, %v", i, v.values, v.err)
			}
		}
	})
}

// If each had to look through the others, this would take minutes. It takes under a second.
func TestACrowdComesAndGoesInLinearTime(t *testing.T) {
	const watchers = 200_000
	hub := watch.NewHub(&distant{Store: frontendtest.NewStore(), delay: always(0)})
	crowd := make([]*watch.PlaceWatch, watchers)
	for i := range crowd {
		var err error
		if crowd[i], err = hub.WatchPlace("{p}/", nil, func() {}); err != nil {
			t.Fatal(err)
		}
	}
	began := time.Now()
	for i, w := range crowd {
		if w.Stop(); time.Since(began) > 20*time.Second {
			t.Fatalf("only %d have left after %v", i, time.Since(began))
		}
	}
}
