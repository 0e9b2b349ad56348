package controller

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/theseus-mem/theseus/client"
)

// world is a cluster and its platform.
type world struct {
	Cluster
	answers   map[string]string // the id of the server that answers, by address
	machines  map[string]string // by address
	destroyed map[string]error  // by machine
	forgotten [][]string
}

func (w *world) StatusAt(_ context.Context, address string) (s client.Status, err error) {
	if s.Self.ID = w.answers[address]; s.Self.ID == "" {
		err = errors.New("silence")
	}
	return s, err
}

func (w *world) Forget(_ context.Context, servers []string) ([]int, error) {
	w.forgotten = append(w.forgotten, servers)
	return nil, nil
}

func (w *world) Locate(_ context.Context, server client.Member) (string, error) {
	return w.machines[server.Address], nil
}

func (w *world) Destroyed(_ context.Context, machine string) (bool, error) {
	err, is := w.destroyed[machine]
	return is, err
}

func (w *world) controller(noted Machines) *Controller {
	return &Controller{Platform: w, Log: slog.New(slog.DiscardHandler), Timeout: time.Minute, machines: noted, problems: map[string]string{}}
}

// listing is a status with these servers, by id. One without an address is stopped.
func listing(addresses map[string]string, waitingFor ...string) client.Status {
	status := client.Status{WaitingFor: waitingFor}
	for id, address := range addresses {
		status.Servers = append(status.Servers, client.ServerStatus{Member: client.Member{ID: id, Address: address}})
	}
	return status
}

func TestWhoIsForgotten(t *testing.T) {
	w := &world{destroyed: map[string]error{"m1": nil, "m2": nil, "m3": errors.New("yes, but"), "m5": nil}}
	c := w.controller(Machines{"awaited": "m1", "other": "m2", "doubtful": "m3", "off": "m4", "running": "m5"})
	servers := map[string]string{"awaited": "", "other": "", "doubtful": "", "off": "", "unnoted": "", "running": "a:1"}
	for _, waitingFor := range [][]string{nil, {"doubtful", "off", "unnoted", "running"}, {"awaited", "doubtful", "off", "unnoted", "running"}} {
		if err := c.forgetDestroyed(t.Context(), w, listing(servers, waitingFor...)); err != nil {
			t.Fatal(err)
		}
	}
	if len(w.forgotten) != 1 || !slices.Equal(w.forgotten[0], []string{"awaited", "other"}) {
		t.Error("forgotten:", w.forgotten)
	}
}

func TestWhatIsNoted(t *testing.T) {
	for name, c := range map[string]struct {
		listedAt, answers, machine string // the server's address in the status, who answers there, and the machine there
		want                       Machines
	}{
		"nothing has changed":                 {"a:1", "s", "old", Machines{"s": "old"}},
		"it is on another machine":            {"a:1", "s", "new", Machines{"s": "new"}},
		"it is on another platform":           {"a:2", "s", "", Machines{}},
		"it has moved, and doesn't answer":    {"a:2", "", "new", Machines{}},
		"it has just died with its machine":   {"a:1", "", "", Machines{"s": "old"}},
		"its successor has taken its address": {"a:1", "successor", "new", Machines{"s": "old"}},
		"it is stopped":                       {"", "", "", Machines{"s": "old"}},
	} {
		w := &world{answers: map[string]string{c.listedAt: c.answers}, machines: map[string]string{c.listedAt: c.machine}}
		controller := w.controller(Machines{"s": "old", "retired": "m"})
		controller.located = map[string]sighting{"s": {"a:1", time.Now().Add(-locateEvery)}}
		if got := controller.locateAll(t.Context(), w, listing(map[string]string{"s": c.listedAt})); !maps.Equal(got, c.want) {
			t.Errorf("%s: %v", name, got)
		}
	}
}

// A server whose disk was copied to another machine stops first. Its old machine is destroyed, and says nothing of the server.
func TestAServerThatStopsAndMovesLosesItsNote(t *testing.T) {
	w := &world{answers: map[string]string{"a:1": "s"}, machines: map[string]string{"a:1": "old", "a:2": "new"}}
	c := w.controller(Machines{})
	for _, step := range []struct{ address, want string }{{"a:1", "old"}, {"", "old"}, {"", "old"}, {"a:2", ""}} {
		if got := c.locateAll(t.Context(), w, listing(map[string]string{"s": step.address})); got["s"] != step.want {
			t.Errorf("at %q: %v", step.address, got)
		}
	}
}

// informant is a connection to one server, which always has the same status.
type informant struct {
	Cluster
	status client.Status
}

func (i informant) Status(context.Context) (client.Status, error) { return i.status, nil }
func (i informant) Close() error                                  { return nil }

// A server that is cut off from its peers still answers the controller, and hears of no wait.
func TestTheControllerLeavesAServerThatIsCutOff(t *testing.T) {
	c := new(world).controller(nil)
	statuses := []client.Status{{Cluster: "c", Lost: []int{0}}, {Cluster: "c", Lost: []int{0}, WaitingFor: []string{"s"}}}
	c.Dial = func(context.Context) (Cluster, error) {
		db := informant{status: statuses[0]}
		slices.Reverse(statuses)
		return db, nil
	}
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	looks := 0
	c.Every = time.Millisecond
	c.poll(ctx, "", func(_ context.Context, _ Cluster, status client.Status) error {
		if looks++; len(status.WaitingFor) > 0 {
			cancel()
		} else if looks == 10 {
			t.Fatal("it still asks the first server")
		}
		return nil
	})
}

// EC2 shows a terminated instance for an hour, and Kubernetes its proof for seconds.
func TestAVerdictOutlastsThePlatformsMemory(t *testing.T) {
	w := &world{destroyed: map[string]error{"m": nil}}
	c, stopped := w.controller(Machines{"s": "m"}), map[string]string{"s": ""}
	if err := c.forgetDestroyed(t.Context(), w, listing(stopped)); err != nil || len(w.forgotten) > 0 {
		t.Fatal(w.forgotten, err)
	}
	clear(w.destroyed)
	restarted := w.controller(c.locateAll(t.Context(), w, listing(stopped)))
	if err := restarted.forgetDestroyed(t.Context(), w, listing(stopped, "s")); err != nil || len(w.forgotten) != 1 {
		t.Error(w.forgotten, err)
	}
	if notes := restarted.locateAll(t.Context(), w, listing(map[string]string{"s": "a:1"})); len(notes) > 0 {
		t.Errorf("a server that runs again is still noted: %q", notes)
	}
}

// slowPlatform knows no server, and takes a second to say so.
type slowPlatform struct{ Platform }

func (slowPlatform) Locate(context.Context, client.Member) (string, error) {
	time.Sleep(time.Second)
	return "", nil
}

func TestFewServersAreLocatedAtOnceAndStrangersAreLogged(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var log bytes.Buffer
		w, servers := new(world), map[string]string{}
		c := w.controller(Machines{})
		c.Platform, c.Log = slowPlatform{}, slog.New(slog.NewTextHandler(&log, nil))
		for i := range 200 {
			servers[fmt.Sprint(i)] = fmt.Sprint("a:", i)
		}
		began := time.Now()
		c.locateAll(t.Context(), w, listing(servers))
		if took, logged := time.Since(began), strings.Count(log.String(), errNotOurs.Error()); took != 200/maxQuestions*time.Second || logged != 200 {
			t.Errorf("it took %v, and logged %d", took, logged)
		}
	})
}
