package controller

import (
	"context"
	"errors"
	"maps"
	"net/http"
	"testing"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/lab/testutil/kubemock"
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

func TestWhatKubernetesTakesForDestroyed(t *testing.T) {
	for _, c := range []struct {
		name, policy       string
		deleted            []string
		replaced, kubelets bool // a new pod has its name; the node's kubelet is in touch
		want               bool
	}{
		{name: "the pod runs", kubelets: true},
		{name: "its node is NotReady"},
		{name: "it is deleted by force from a node that is NotReady", deleted: []string{itsPod}},
		{name: "it is replaced while its node is NotReady", replaced: true},
		{name: "it is deleted from a node that works", deleted: []string{itsPod}, kubelets: true, want: true},
		{name: "it is replaced on a node that works", replaced: true, kubelets: true, want: true},
		{name: "its node is deleted", deleted: []string{itsNode}, want: true},
		{name: "its volume outlives its node", policy: "Delete", deleted: []string{itsPod, itsNode}},
		{name: "its volume outlives its claim", policy: "Delete", deleted: []string{itsPod, itsNode, itsClaim}},
		{name: "its volume is deleted, and its node is NotReady", policy: "Delete", deleted: []string{itsPod, itsClaim, itsVolume}},
		{name: "its volume and its node are deleted", policy: "Delete", deleted: []string{itsPod, itsClaim, itsVolume, itsNode}, want: true},
	} {
		t.Run(c.name, func(t *testing.T) {
			m, k := onKubernetes(t, c.policy)
			machine := locatePod(t, k)
			if c.replaced {
				m.AddPod(podName, "second", "10.0.0.1", c.policy)
			}
			if !c.kubelets {
				m.SetReady(podName, "Unknown")
			}
			m.Delete(c.deleted...)
			var got bool
			for second := range 3 {
				var err error
				if got, err = k.Destroyed(t.Context(), machine); err != nil || got && !c.want {
					t.Fatal(got, err)
				}
				if c.kubelets {
					m.Renew(podName, 1+second)
				}
			}
			if got != c.want {
				t.Error("it is not taken for destroyed")
			}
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
		for _, path := range []string{itsNode, itsVolume} {
			t.Run(name, func(t *testing.T) {
				m, k := onKubernetes(t, "Delete")
				machine := locatePod(t, k)
				m.Delete(itsPod, itsClaim, itsVolume, itsNode)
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
