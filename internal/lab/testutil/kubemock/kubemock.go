// Package kubemock stands in for Kubernetes' API server, on loopback. It has one release, and serves only what the chart's roles allow.
package kubemock

import (
	"encoding/json"
	"encoding/pem"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"testing"
)

// Release is the name of the release, which is in the namespace "games".
const Release = "theseus"

// The paths of the objects, without their names.
const (
	Pods    = "/api/v1/namespaces/games/pods/"
	Claims  = "/api/v1/namespaces/games/persistentvolumeclaims/"
	Volumes = "/api/v1/persistentvolumes/"
	Nodes   = "/api/v1/nodes/"
	Leases  = "/apis/coordination.k8s.io/v1/namespaces/kube-node-lease/leases/"
	Watches = "watches" // for Reads, which counts those that were served

	configMap = "/api/v1/namespaces/games/configmaps/" + Release + "-machines"
	token     = "the-mock's-token"
)

// Mock is a running API server.
type Mock struct {
	Account    string // a folder like a pod's service account
	Host, Port string

	mu      sync.Mutex
	objects map[string]string // JSON, by path
	faults  map[string]http.HandlerFunc
	reads   map[string]int
	events  []string      // of pods; the resource version of each is its number, from 1
	dropped int           // how many of those no watch can have any more
	changed chan struct{} // closed at the next event
}

// New starts a Mock that has no pods.
func New(t *testing.T) *Mock {
	m := &Mock{Account: t.TempDir(), objects: map[string]string{configMap: "{}"}, faults: map[string]http.HandlerFunc{}, reads: map[string]int{}, changed: make(chan struct{})}
	server := httptest.NewTLSServer(http.HandlerFunc(m.serve))
	t.Cleanup(func() { server.CloseClientConnections(); server.Close() })
	m.Host, m.Port, _ = net.SplitHostPort(server.Listener.Addr().String())
	authority := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw})
	for name, text := range map[string]string{"ca.crt": string(authority), "namespace": "games", "token": token} {
		if err := os.WriteFile(filepath.Join(m.Account, name), []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	return m
}

// AddPod adds a running pod. Its node, lease, claim and volume all have its name. Without a reclaim policy, its disk is an emptyDir.
func (m *Mock) AddPod(name, uid, ip, reclaimPolicy string) {
	disk := `"emptyDir": {}`
	if reclaimPolicy != "" {
		disk = fmt.Sprintf(`"persistentVolumeClaim": {"claimName": %q}`, name)
		m.Set(Claims+name, fmt.Sprintf(`{"spec": {"volumeName": %q}}`, name))
		m.Set(Volumes+name, fmt.Sprintf(`{"metadata": {"uid": "a-volume", "finalizers": ["external-provisioner.volume.kubernetes.io/finalizer"]},
			"spec": {"persistentVolumeReclaimPolicy": %q}}`, reclaimPolicy))
	}
	m.Set(Pods+name, fmt.Sprintf(`{"metadata": {"name": %q, "uid": %q}, "status": {"phase": "Running", "podIP": %q, "conditions": [], "containerStatuses": [{"state": {"running": {}}}]},
		"spec": {"containers": [{"env": [{"name": "POD_NAME", "valueFrom": {}}, {"name": "THESEUS_PUBLIC_HOST", "value": "$(POD_NAME).xr.example.com"}]}],
		"nodeName": %[1]q, "volumes": [{"name": "pod", "downwardAPI": {}}, {"name": "data", %[4]s}]}}`, name, uid, ip, disk))
	m.SetReady(name, "True")
	m.Renew(name, 0)
}

// SetReady sets a node's condition to "True", "False" or "Unknown".
func (m *Mock) SetReady(node, status string) {
	m.Set(Nodes+node, fmt.Sprintf(`{"metadata": {"uid": "a-node"}, "spec": {"taints": []}, "status": {"conditions": [{"type": "Ready", "status": %q}]}}`, status))
}

// TakeOutOfService gives a node the taint that says that its machine is off.
func (m *Mock) TakeOutOfService(node string) {
	m.Edit(Nodes+node, `"taints": []`, `"taints": [{"key": "node.kubernetes.io/out-of-service", "effect": "NoExecute"}]`)
}

// End has a pod's kubelet report that its container has ended for good.
func (m *Mock) End(pod string) {
	m.Edit(Pods+pod, `"Running"`, `"Failed"`, `"running": {}`, `"terminated": {"exitCode": 137, "reason": "Error"}`)
}

// Edit replaces text in an object. It takes pairs of old and new text.
func (m *Mock) Edit(path string, pairs ...string) {
	m.mu.Lock()
	object := m.objects[path]
	m.mu.Unlock()
	edited := strings.NewReplacer(pairs...).Replace(object)
	if edited == object {
		panic(fmt.Sprintf("%s has none of %q", path, pairs))
	}
	m.Set(path, edited)
}

// Renew has a node's kubelet renew its lease, at some second.
func (m *Mock) Renew(node string, second int) {
	m.Set(Leases+node, fmt.Sprintf(`{"spec": {"renewTime": "2027-01-01T00:00:%02d.000000Z"}}`, second))
}

// Set puts an object at a path.
func (m *Mock) Set(path, object string) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.objects[path] = object
	m.announce("MODIFIED", path)
}

func (m *Mock) announce(kind, path string) {
	if object, exists := m.objects[path]; exists && strings.HasPrefix(path, Pods) {
		object = strings.Replace(object, `"metadata": {`, fmt.Sprintf(`"metadata": {"resourceVersion": "%d", `, len(m.events)+1), 1)
		m.events = append(m.events, fmt.Sprintf(`{"type": %q, "object": %s}`, kind, object))
		close(m.changed)
		m.changed = make(chan struct{})
	}
}

// stream sends the events of pods, from the given one on.
func (m *Mock) stream(w http.ResponseWriter, r *http.Request, next int) {
	for {
		m.mu.Lock()
		events, changed := m.events[next:], m.changed
		m.mu.Unlock()
		next += len(events)
		io.WriteString(w, strings.Join(events, "\n"))
		http.NewResponseController(w).Flush()
		select {
		case <-changed:
		case <-r.Context().Done():
			return
		}
	}
}

// Compact drops the events so far, as Kubernetes does after some minutes.
func (m *Mock) Compact() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.dropped = len(m.events)
}

// Delete removes objects.
func (m *Mock) Delete(paths ...string) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, path := range paths {
		m.announce("DELETED", path)
		delete(m.objects, path)
	}
}

// Break has fault answer for a path, until it is called with nil.
func (m *Mock) Break(path string, fault http.HandlerFunc) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.faults[path] = fault
}

// Reads counts the requests for a path.
func (m *Mock) Reads(path string) int {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.reads[path]
}

// Saved is the controller's ConfigMap, as JSON.
func (m *Mock) Saved() string {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.objects[configMap]
}

func (m *Mock) serve(w http.ResponseWriter, r *http.Request) {
	m.mu.Lock()
	m.reads[r.URL.Path]++
	if fault := m.faults[r.URL.Path]; fault != nil {
		m.mu.Unlock()
		fault(w, r)
		return
	}
	defer m.mu.Unlock()
	var patch []struct {
		Op, Path string
		Value    json.RawMessage
	}
	switch object, exists := m.objects[r.URL.Path]; {
	case r.Header.Get("Authorization") != "Bearer "+token:
		Refuse(w, http.StatusUnauthorized, "Unauthorized", "")
	case r.Method == http.MethodPatch && r.URL.Path == configMap && r.Header.Get("Content-Type") == "application/json-patch+json" &&
		json.NewDecoder(r.Body).Decode(&patch) == nil && len(patch) == 1 && patch[0].Op == "add" && patch[0].Path == "/data":
		m.objects[configMap] = fmt.Sprintf(`{"data": %s}`, patch[0].Value)
		io.WriteString(w, m.objects[configMap])
	case r.Method != http.MethodGet:
		Refuse(w, http.StatusForbidden, "Forbidden", path.Base(r.URL.Path))
	case r.URL.Path+"/" == Pods && r.URL.Query().Get("watch") == "true":
		next, err := strconv.Atoi(r.URL.Query().Get("resourceVersion"))
		if err != nil {
			next = len(m.events)
		} else if next < m.dropped {
			io.WriteString(w, `{"type": "ERROR", "object": {"kind": "Status", "reason": "Expired", "code": 410}}`)
			return
		}
		m.reads[Watches]++
		m.mu.Unlock()
		defer m.mu.Lock()
		m.stream(w, r, next)
	case r.URL.Path+"/" == Pods:
		var items []string
		for path, pod := range m.objects {
			if strings.HasPrefix(path, Pods) && r.URL.Query().Get("labelSelector") == "app.kubernetes.io/name=theseus,app.kubernetes.io/instance="+Release {
				items = append(items, pod)
			}
		}
		fmt.Fprintf(w, `{"metadata": {"resourceVersion": "%d"}, "items": [%s]}`, len(m.events), strings.Join(items, ","))
	case exists:
		io.WriteString(w, object)
	default:
		Refuse(w, http.StatusNotFound, "NotFound", path.Base(r.URL.Path))
	}
}

// Refuse answers with a Status about the named object.
func Refuse(w http.ResponseWriter, code int, reason, name string) {
	w.WriteHeader(code)
	fmt.Fprintf(w, `{"kind": "Status", "status": "Failure", "reason": %q, "details": {"name": %q}, "code": %d}`, reason, name, code)
}
