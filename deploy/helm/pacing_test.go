package helm

import (
	"bytes"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
)

func TestWithoutDisksARolloutWaitsForTheCopies(t *testing.T) {
	for persistence, want := range map[string]string{"true": "/readyz", "false": "/readyz?whole"} {
		r := render(t, "theseus", "--set", "region=a,persistence.enabled="+persistence)
		if got := r.servers.Spec.Template.Spec.Containers[0].ReadinessProbe.HTTPGet.Path; got != want {
			t.Errorf("with persistence %s, the probe is %s", persistence, got)
		}
	}
}

// kubernetes is as much of an API server as Helm needs to render the chart, with a release's StatefulSet.
func kubernetes(t *testing.T, wanted, running, ready int) string {
	kind := func(name, plural string) string {
		return fmt.Sprintf(`{"name":%q,"kind":%q,"namespaced":true,"verbs":["get"]}`, plural, name)
	}
	group := func(name string) string {
		version := fmt.Sprintf(`{"groupVersion":"%s/v1","version":"v1"}`, name)
		return fmt.Sprintf(`{"name":%q,"versions":[%s],"preferredVersion":%[2]s}`, name, version)
	}
	pages := map[string]string{
		"/version":        `{"major":"1","minor":"33","gitVersion":"v1.33.0"}`,
		"/api":            `{"versions":["v1"]}`,
		"/apis":           `{"groups":[` + group("apps") + "," + group("policy") + `]}`,
		"/api/v1":         `{"groupVersion":"v1","resources":[` + kind("Service", "services") + `]}`,
		"/apis/apps/v1":   `{"groupVersion":"apps/v1","resources":[` + kind("StatefulSet", "statefulsets") + `]}`,
		"/apis/policy/v1": `{"groupVersion":"policy/v1","resources":[` + kind("PodDisruptionBudget", "poddisruptionbudgets") + `]}`,
		"/apis/apps/v1/namespaces/default/statefulsets/theseus": fmt.Sprintf(`{"apiVersion":"apps/v1","kind":"StatefulSet",`+
			`"metadata":{"name":"theseus"},"spec":{"replicas":%d},"status":{"replicas":%d,"readyReplicas":%d}}`, wanted, running, ready),
	}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Type", "application/json")
		if page, ok := pages[r.URL.Path]; ok {
			fmt.Fprint(w, page)
		} else {
			http.NotFound(w, r)
		}
	}))
	t.Cleanup(server.Close)
	return server.URL
}

func TestServersAreScaledAwayOneAtATime(t *testing.T) {
	t.Setenv("KUBECONFIG", t.TempDir()+"/none")
	t.Setenv("KUBECACHEDIR", t.TempDir())
	for _, c := range []struct {
		wanted, running, ready, servers int
		refused                         bool
	}{
		{6, 6, 6, 5, false}, {6, 6, 0, 6, false}, {6, 6, 0, 9, false},
		{6, 6, 6, 4, true}, {5, 6, 5, 4, true}, {6, 6, 5, 5, true},
	} {
		out, err := helm("template", "theseus", "theseus", "--dry-run=server", "--take-ownership", "--disable-openapi-validation", "--namespace", "default",
			"--kube-apiserver", kubernetes(t, c.wanted, c.running, c.ready), "--set", fmt.Sprint("region=a,servers=", c.servers))
		if (err != nil) != c.refused || c.refused && !bytes.Contains(out, []byte("one at a time: to")) {
			t.Errorf("%+v: %v\n%.500s", c, err, strings.TrimSpace(string(out)))
		}
	}
}

func TestADrainCountsOnTheShortestNotice(t *testing.T) {
	for values, want := range map[string]string{
		"":                   "12s", // GKE gives 15
		"noticeSeconds=null": "12s", // as after an upgrade with --reuse-values
		"noticeSeconds=100":  "100s",
		"noticeSeconds=100,gracePeriodSeconds=30": "25s",
	} {
		if got := env(render(t, "theseus", "--set", "region=a,"+values).servers.Spec.Template.Spec, "", "THESEUS_NOTICE"); got != want {
			t.Errorf("with %q the notice is %s", values, got)
		}
	}
}

func TestTwoReclaimedPodsDrainAtOnceIfTheRestCanTakeTheirShards(t *testing.T) {
	for values, want := range map[string]int{
		"servers=3,join={b:7400}": 2, "servers=2,join={b:7400}": 1, "servers=8,join={b:7400}": 4,
		"servers=3": 1, "servers=7": 2, "servers=20": 10, "servers=20,maxUnavailable=1": 1,
	} {
		if got := render(t, "theseus", "--set", "region=a,"+values).budget.Spec.MaxUnavailable.IntValue(); got != want {
			t.Errorf("with %s, %d pods may be evicted at once", values, got)
		}
	}
}
