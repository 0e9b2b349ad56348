package controller

import (
	"context"
	"encoding/json"
	"fmt"
	"net"
	"net/url"
	"slices"
	"strings"

	"github.com/theseus-mem/theseus/client"
)

// Kubernetes is the Platform and the Store of one release of the chart. kubeproof.go has what it takes for proof.
type Kubernetes struct {
	API       *API
	Namespace string
	Release   string

	fates   fates
	watched string // the resource version up to which the pods have been seen
}

// podMachine is what Locate returns, as JSON. Names are reused, so each goes with a UID.
type podMachine struct {
	Pod       string `json:"pod"`
	UID       string `json:"uid"`
	Node      string `json:"node"`
	NodeUID   string `json:"node_uid"`
	Volume    string `json:"volume,omitempty"` // the PersistentVolume; without one, the disk goes with the pod
	VolumeUID string `json:"volume_uid,omitempty"`
}

type metadata struct {
	Name, UID, ResourceVersion string
	Finalizers                 []string
}

type pod struct {
	Metadata metadata
	Spec     struct {
		NodeName   string
		Volumes    []podVolume
		Containers []struct {
			Env []struct{ Name, Value string }
		}
	}
	Status struct {
		Phase, PodIP      string
		Conditions        []reason
		ContainerStatuses []struct{ State struct{ Terminated *reason } }
	}
}

type reason struct{ Reason string }

type node struct {
	Metadata metadata
	Spec     struct{ Taints []taint }
}

type taint struct{ Key string }

type persistentVolume struct {
	Metadata metadata
	Spec     struct{ PersistentVolumeReclaimPolicy string }
}

// isAt compares the whole public name, as the chart gives it. Other clusters may have pods of the same name, under other domains.
func (p pod) isAt(host string) bool {
	for _, container := range p.Spec.Containers {
		for _, v := range container.Env {
			if v.Name == "THESEUS_PUBLIC_HOST" && strings.ReplaceAll(v.Value, "$(POD_NAME)", p.Metadata.Name) == host {
				return true
			}
		}
	}
	return p.Status.PodIP == host
}

type podVolume struct {
	Name                  string
	EmptyDir              *struct{}
	PersistentVolumeClaim *struct{ ClaimName string }
}

const (
	nodesPath   = "/api/v1/nodes/"
	volumesPath = "/api/v1/persistentvolumes/"
)

func (k *Kubernetes) podsPath() string {
	return k.path("pods?" + url.Values{"labelSelector": {"app.kubernetes.io/name=theseus,app.kubernetes.io/instance=" + k.Release}}.Encode())
}

func (k *Kubernetes) path(resource string) string {
	return "/api/v1/namespaces/" + k.Namespace + "/" + resource
}

// Locate implements Platform.
func (k *Kubernetes) Locate(ctx context.Context, server client.Member) (string, error) {
	host, _, err := net.SplitHostPort(server.Address)
	if err != nil {
		return "", err
	}
	var pods struct{ Items []pod }
	if err := k.API.get(ctx, k.podsPath(), &pods); err != nil {
		return "", err
	}
	found := slices.DeleteFunc(pods.Items, func(p pod) bool { return p.Status.Phase != "Running" || !p.isAt(host) })
	if len(found) == 0 {
		return "", nil
	}
	p := found[0]
	if len(found) > 1 || p.Spec.NodeName == "" {
		return "", fmt.Errorf("%d pods are at %s", len(found), host)
	}
	var n node
	if err := k.API.get(ctx, nodesPath+p.Spec.NodeName, &n); err != nil {
		return "", err
	}
	m := podMachine{Pod: p.Metadata.Name, UID: p.Metadata.UID, Node: p.Spec.NodeName, NodeUID: n.Metadata.UID}
	if m.Volume, err = k.volumeOf(ctx, p); err != nil {
		return "", err
	}
	if m.Volume != "" {
		var v persistentVolume
		if err := k.API.get(ctx, volumesPath+m.Volume, &v); err != nil {
			return "", err
		}
		if !v.goesWithItsDisk() {
			return "", fmt.Errorf("%w: volume %s lacks the reclaim policy Delete or its provisioner's finalizer, so its disk could outlive it", ErrNeverKnown, m.Volume)
		}
		m.VolumeUID = v.Metadata.UID
	}
	text, err := json.Marshal(m)
	return string(text), err
}

// volumeOf names a pod's PersistentVolume. An emptyDir has none.
func (k *Kubernetes) volumeOf(ctx context.Context, p pod) (string, error) {
	i := slices.IndexFunc(p.Spec.Volumes, func(v podVolume) bool { return v.Name == "data" })
	if i >= 0 && p.Spec.Volumes[i].EmptyDir != nil {
		return "", nil
	}
	if i < 0 || p.Spec.Volumes[i].PersistentVolumeClaim == nil {
		return "", fmt.Errorf("pod %s has no claim or emptyDir named data", p.Metadata.Name)
	}
	var claim struct{ Spec struct{ VolumeName string } }
	err := k.API.get(ctx, k.path("persistentvolumeclaims/"+p.Spec.Volumes[i].PersistentVolumeClaim.ClaimName), &claim)
	if err == nil && claim.Spec.VolumeName == "" {
		err = fmt.Errorf("the claim of pod %s is not bound", p.Metadata.Name)
	}
	return claim.Spec.VolumeName, err
}

// configMap has the Machines, one to a key.
type configMap struct {
	Data Machines `json:"data"`
}

func (k *Kubernetes) configMapPath() string { return k.path("configmaps/" + k.Release + "-machines") }

// Load implements Store.
func (k *Kubernetes) Load(ctx context.Context) (Machines, error) {
	var saved configMap
	err := k.API.get(ctx, k.configMapPath(), &saved)
	return saved.Data, err
}

// Save implements Store.
func (k *Kubernetes) Save(ctx context.Context, machines Machines) error {
	return k.API.patch(ctx, k.configMapPath(), []map[string]any{{"op": "add", "path": "/data", "value": machines}})
}
