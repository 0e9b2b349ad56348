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
}

// New starts a Mock that has no pods.
func New(t *testing.T) *Mock {
	m := &Mock{Account: t.TempDir(), objects: map[string]string{configMap: "{}"}, faults: map[string]http.HandlerFunc{}, reads: map[string]int{}}
	server := httptest.NewTLSServer(http.HandlerFunc(m.serve))
	t.Cleanup(server.Close)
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
		m.Set(Volumes+name, fmt.Sprintf(`{"spec": {"persistentVolumeReclaimPolicy": %q}}`, reclaimPolicy))
	}
	m.Set(Pods+name, fmt.Sprintf(`{"metadata": {"name": %q, "uid": %q}, "status": {"phase": "Running", "podIP": %q},
		"spec": {"containers": [{"env": [{"name": "POD_NAME", "valueFrom": {}}, {"name": "THESEUS_PUBLIC_HOST", "value": "$(POD_NAME).xr.example.com"}]}],
		"nodeName": %[1]q, "volumes": [{"name": "pod", "downwardAPI": {}}, {"name": "data", %[4]s}]}}`, name, uid, ip, disk))
	m.SetReady(name, "True")
	m.Renew(name, 0)
}

// SetReady sets a node's condition to "True", "False" or "Unknown".
func (m *Mock) SetReady(node, status string) {
	m.Set(Nodes+node, fmt.Sprintf(`{"status": {"conditions": [{"type": "Ready", "status": %q}]}}`, status))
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
}

// Delete removes objects.
func (m *Mock) Delete(paths ...string) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, path := range paths {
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
	case r.URL.Path+"/" == Pods:
		var items []string
		for path, pod := range m.objects {
			if strings.HasPrefix(path, Pods) && r.URL.Query().Get("labelSelector") == "app.kubernetes.io/name=theseus,app.kubernetes.io/instance="+Release {
				items = append(items, pod)
			}
		}
		fmt.Fprintf(w, `{"items": [%s]}`, strings.Join(items, ","))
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
