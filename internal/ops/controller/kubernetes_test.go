package controller

import (
	"context"
	"errors"
	"maps"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/lab/testutil/kubemock"
	"github.com/theseus-mem/theseus/internal/wait"
)

const podName = "theseus-0"

// Every object of the pod has its name.
const (
	itsPod    = kubemock.Pods + podName
	itsClaim  = kubemock.Claims + podName
	itsVolume = kubemock.Volumes + podName
	itsNode   = kubemock.Nodes + podName
)

func onKubernetes(t *testing.T, reclaimPolicy string) (*kubemock.Mock, *Kubernetes) {
	m := kubemock.New(t)
	m.AddPod(podName, "first", "10.0.0.1", reclaimPolicy)
	t.Setenv("KUBERNETES_SERVICE_HOST", m.Host)
	t.Setenv("KUBERNETES_SERVICE_PORT", m.Port)
	k, err := InCluster(m.Account, kubemock.Release)
	if err != nil {
		t.Fatal(err)
	}
	return m, k
}

func locatePod(t *testing.T, k *Kubernetes) string {
	machine, err := k.Locate(t.Context(), client.Member{Address: "10.0.0.1:7400"})
	if err != nil || machine == "" {
		t.Fatal(machine, err)
	}
	return machine
}

// Each step is followed by a look, and only the last may find the machine destroyed.
func TestWhatKubernetesTakesForDestroyed(t *testing.T) {
	type step = func(*kubemock.Mock)
	deletes := func(paths ...string) step { return func(m *kubemock.Mock) { m.Delete(paths...) } }
	edits := func(path string, pairs ...string) step { return func(m *kubemock.Mock) { m.Edit(path, pairs...) } }
	notReady := func(m *kubemock.Mock) { m.SetReady(podName, "Unknown") }
	renews := func(m *kubemock.Mock) { m.Renew(podName, 1) }
	ends := func(m *kubemock.Mock) { m.End(podName) }
	outOfService := func(m *kubemock.Mock) { m.TakeOutOfService(podName) }
	replaced := edits(itsPod, "first", "second")
	for _, c := range []struct {
		name, policy string
		steps        []step
		want         bool
	}{
		{"the pod runs", "", []step{renews}, false},
		{"its node is NotReady", "", []step{notReady}, false},
		{"it is deleted by force from a node that is NotReady", "", []step{notReady, deletes(itsPod)}, false},
		{"it is replaced while its node is NotReady", "", []step{notReady, replaced}, false},
		{"it is deleted by force from a node that works", "", []step{deletes(itsPod), renews}, false},
		{"it is replaced by force on a node that works", "", []step{replaced, renews}, false},
		{"its node is deleted", "", []step{deletes(itsNode), deletes(itsPod)}, false},
		{"its successor ends", "", []step{replaced, ends}, false},
		{"it crashes, and is collected with its node", "", []step{edits(itsPod, `"running"`, `"terminated"`), deletes(itsNode),
			edits(itsPod, `"Running"`, `"Failed"`, `"conditions": []`, `"conditions": [{"reason": "DeletionByPodGC"}]`), deletes(itsPod)}, false},
		{"a kubelet can't find it", "", []step{edits(itsPod, `"Running"`, `"Failed"`, `"running": {}`, `"terminated": {"reason": "ContainerStatusUnknown"}`)}, false},
		{"another node of that name is out of service", "", []step{edits(itsNode, "a-node", "another"), outOfService, deletes(itsPod)}, false},
		{"its kubelet sees it end", "", []step{ends}, true},
		{"it is deleted from a node that is out of service", "", []step{notReady, outOfService, deletes(itsPod)}, true},
		{"it is replaced while its node is out of service", "", []step{notReady, outOfService, replaced}, true},
		{"its volume outlives its node and its claim", "Delete", []step{ends, deletes(itsPod, itsNode), deletes(itsClaim)}, false},
		{"its volume is deleted, and then its node", "Delete", []step{notReady, deletes(itsPod, itsClaim, itsVolume), deletes(itsNode)}, false},
		{"its volume is retained after all", "Delete", []step{ends, edits(itsVolume, "Delete", "Retain"), deletes(itsPod, itsClaim, itsVolume)}, false},
		{"a successor had its volume", "Delete", []step{outOfService, replaced, deletes(itsPod, itsClaim, itsVolume)}, false},
		{"it ends, and its volume is deleted", "Delete", []step{ends, deletes(itsPod, itsNode), deletes(itsClaim, itsVolume)}, true},
		{"it ends, and its volume's name is reused", "Delete", []step{ends, deletes(itsPod), edits(itsVolume, "a-volume", "another")}, true},
		{"its node was out of service, and its volume is deleted", "Delete", []step{outOfService, deletes(itsPod), deletes(itsNode), deletes(itsClaim, itsVolume)}, true},
	} {
		t.Run(c.name, func(t *testing.T) {
			m, k := onKubernetes(t, c.policy)
			machine := locatePod(t, k)
			for i, step := range c.steps {
				step(m)
				if got, err := k.Destroyed(t.Context(), machine); err != nil || got != (c.want && i == len(c.steps)-1) {
					t.Fatalf("after step %d: %v, %v", i+1, got, err)
				}
			}
		})
	}
}

// A kubelet deletes a pod as soon as it has reported its end.
func TestAPodsEndIsSeenBetweenTwoLooks(t *testing.T) {
	m, k := onKubernetes(t, "")
	m.AddPod("theseus-1", "forced", "10.0.0.2", "")
	forced, err := k.Locate(t.Context(), client.Member{Address: "10.0.0.2:7400"})
	if err != nil {
		t.Fatal(err)
	}
	machine := locatePod(t, k)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	go k.Watch(ctx)
	for m.Reads(kubemock.Watches) == 0 && wait.Sleep(ctx, time.Millisecond) {
	}
	m.Delete(kubemock.Pods + "theseus-1")
	m.End(podName)
	m.Delete(itsPod)
	for destroyed := false; !destroyed; wait.Sleep(ctx, time.Millisecond) {
		if destroyed, err = k.Destroyed(ctx, machine); err != nil {
			t.Fatal(err)
		}
	}
	if destroyed, err := k.Destroyed(ctx, forced); destroyed || err != nil {
		t.Errorf("a pod that was deleted by force: %v, %v", destroyed, err)
	}
}

// watchUntil makes watches, as the controller does, until done reports true. No watch is open once it has returned.
func watchUntil(t *testing.T, k *Kubernetes, done func() bool) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	var watches sync.WaitGroup
	defer watches.Wait()
	defer cancel()
	watches.Go(func() {
		for again := true; again; again = wait.Sleep(ctx, time.Millisecond) {
			_ = k.Watch(ctx) // done tells whether it has worked
		}
	})
	for !done() {
		if !wait.Sleep(ctx, time.Millisecond) {
			t.Fatal("the watches have not shown it")
		}
	}
}

func TestAPodsEndIsSeenBetweenTwoWatches(t *testing.T) {
	for name, before := range map[string]func(*kubemock.Mock){
		"as it resumes": func(*kubemock.Mock) {},
		"once its version has expired": func(m *kubemock.Mock) {
			m.AddPod("theseus-1", "other", "10.0.0.2", "")
			m.Compact()
		},
		"once its version has been refused": func(m *kubemock.Mock) {
			m.AddPod("theseus-1", "other", "10.0.0.2", "")
			pods := strings.TrimSuffix(kubemock.Pods, "/")
			m.Break(pods, func(w http.ResponseWriter, _ *http.Request) {
				m.Break(pods, nil)
				kubemock.Refuse(w, http.StatusGone, "Expired", "")
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			m, k := onKubernetes(t, "")
			machine := locatePod(t, k)
			watchUntil(t, k, func() bool { return m.Reads(kubemock.Watches) > 0 })
			before(m)
			watches := m.Reads(kubemock.Watches)
			watchUntil(t, k, func() bool { return m.Reads(kubemock.Watches) > watches })
			m.End(podName)
			m.Delete(itsPod)
			watchUntil(t, k, func() bool {
				destroyed, err := k.Destroyed(t.Context(), machine)
				return destroyed && err == nil
			})
		})
	}
}

func TestNoFailureOfKubernetesMeansDestroyed(t *testing.T) {
	status := func(code int, reason, name string) func(func()) http.HandlerFunc {
		return func(func()) http.HandlerFunc {
			return func(w http.ResponseWriter, _ *http.Request) { kubemock.Refuse(w, code, reason, name) }
		}
	}
	for name, fault := range map[string]func(timeOut func()) http.HandlerFunc{
		"forbidden":            status(http.StatusForbidden, "Forbidden", podName),
		"overloaded":           status(http.StatusTooManyRequests, "TooManyRequests", podName),
		"internal error":       status(http.StatusInternalServerError, "InternalError", podName),
		"a path is not served": status(http.StatusNotFound, "NotFound", ""),
		"a proxy's 404":        func(func()) http.HandlerFunc { return http.NotFound },
		"an empty answer":      func(func()) http.HandlerFunc { return func(http.ResponseWriter, *http.Request) {} },
		"a redirect": func(func()) http.HandlerFunc {
			return http.RedirectHandler(kubemock.Nodes+podName, http.StatusFound).ServeHTTP
		},
		"silence": func(timeOut func()) http.HandlerFunc {
			return func(_ http.ResponseWriter, r *http.Request) { timeOut(); <-r.Context().Done() }
		},
	} {
		for _, path := range []string{itsNode, itsVolume, itsPod} {
			t.Run(name, func(t *testing.T) {
				m, k := onKubernetes(t, "Delete")
				machine := locatePod(t, k)
				m.TakeOutOfService(podName)
				m.Delete(itsPod, itsClaim, itsVolume)
				ctx, cancel := context.WithCancel(t.Context())
				defer cancel()
				m.Break(path, fault(cancel))
				if destroyed, err := k.Destroyed(ctx, machine); destroyed || err == nil {
					t.Errorf("at %s: %v, %v", path, destroyed, err)
				}
			})
		}
	}
}

func TestKubernetesLocatesOnlyItsOwnPods(t *testing.T) {
	m, k := onKubernetes(t, "Delete")
	machine := locatePod(t, k)
	for address, want := range map[string]string{
		"theseus-0.xr.example.com:7400": machine, "theseus-01.xr.example.com:7400": "", "10.0.0.11:7400": "",
		"theseus-0.b.example.com:7400": "", "theseus-0.xr.example.com.au:7400": "", // a release of the same name, in another cluster
	} {
		if got, err := k.Locate(t.Context(), client.Member{Address: address}); got != want || err != nil {
			t.Errorf("at %s: %q, %v", address, got, err)
		}
	}
	m.AddPod(podName, "first", "10.0.0.1", "Retain")
	if got, err := k.Locate(t.Context(), client.Member{Address: "10.0.0.1:7400"}); got != "" || !errors.Is(err, ErrNeverKnown) {
		t.Errorf("with a disk that outlives its volume: %q, %v", got, err)
	}
	m.Edit(itsVolume, "Retain", "Delete", "external-provisioner.volume.kubernetes.io/finalizer", "kubernetes.io/pv-protection")
	if got, err := k.Locate(t.Context(), client.Member{Address: "10.0.0.1:7400"}); got != "" || !errors.Is(err, ErrNeverKnown) {
		t.Errorf("with a volume that can go before its disk: %q, %v", got, err)
	}
}

func TestStoresKeepTheMachines(t *testing.T) {
	_, k := onKubernetes(t, "")
	for _, store := range []Store{k, File(t.TempDir() + "/machines.json")} {
		if got, err := store.Load(t.Context()); len(got) > 0 || err != nil {
			t.Errorf("%T at first: %v, %v", store, got, err)
		}
		for _, want := range []Machines{{"a": `{"pod": "x"}`, "b": "y"}, {"b": "z"}, {}} {
			saveErr := store.Save(t.Context(), want)
			if got, err := store.Load(t.Context()); !maps.Equal(got, want) || errors.Join(saveErr, err) != nil {
				t.Errorf("%T: %v, %v, %v", store, got, saveErr, err)
			}
		}
	}
}
