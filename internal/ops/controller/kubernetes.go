package controller

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/url"
	"slices"
	"strings"
	"sync"

	"github.com/theseus-mem/theseus/client"
)

// Kubernetes is the Platform and the Store of one release of the chart. It reads no node's
// conditions: a node that is NotReady may be cut off, with its pods still running.
type Kubernetes struct {
	API       *API
	Namespace string
	Release   string

	renewals sync.Map // by a pod's UID, when its node had last renewed its lease as the pod was first found gone
}

// podMachine is what Locate returns, as JSON.
type podMachine struct {
	Pod    string `json:"pod"`
	UID    string `json:"uid"`
	Node   string `json:"node"`
	Volume string `json:"volume,omitempty"` // the PersistentVolume; without one, the disk goes with the pod
}

type pod struct {
	Metadata struct{ Name, UID string }
	Spec     struct {
		NodeName   string
		Volumes    []podVolume
		Containers []struct {
			Env []struct{ Name, Value string }
		}
	}
	Status struct{ Phase, PodIP string }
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
	selector := url.Values{"labelSelector": {"app.kubernetes.io/name=theseus,app.kubernetes.io/instance=" + k.Release}}
	if err := k.API.get(ctx, k.path("pods?"+selector.Encode()), &pods); err != nil {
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
	volume, err := k.volumeOf(ctx, p)
	if err != nil {
		return "", err
	}
	text, err := json.Marshal(podMachine{Pod: p.Metadata.Name, UID: p.Metadata.UID, Node: p.Spec.NodeName, Volume: volume})
	return string(text), err
}

func (k *Kubernetes) volumeOf(ctx context.Context, p pod) (string, error) {
	i := slices.IndexFunc(p.Spec.Volumes, func(v podVolume) bool { return v.Name == "data" })
	if i >= 0 && p.Spec.Volumes[i].EmptyDir != nil {
		return "", nil
	}
	if i < 0 || p.Spec.Volumes[i].PersistentVolumeClaim == nil {
		return "", fmt.Errorf("pod %s has no claim or emptyDir named data", p.Metadata.Name)
	}
	var claim struct{ Spec struct{ VolumeName string } }
	if err := k.API.get(ctx, k.path("persistentvolumeclaims/"+p.Spec.Volumes[i].PersistentVolumeClaim.ClaimName), &claim); err != nil {
		return "", err
	}
	var volume struct {
		Spec struct{ PersistentVolumeReclaimPolicy string }
	}
	if err := k.API.get(ctx, "/api/v1/persistentvolumes/"+claim.Spec.VolumeName, &volume); err != nil {
		return "", err
	}
	if policy := volume.Spec.PersistentVolumeReclaimPolicy; policy != "Delete" {
		return "", fmt.Errorf("%w: volume %s has the reclaim policy %q, so its disk would outlive it", ErrNeverKnown, claim.Spec.VolumeName, policy)
	}
	return claim.Spec.VolumeName, nil
}

// Destroyed implements Platform.
func (k *Kubernetes) Destroyed(ctx context.Context, machine string) (bool, error) {
	var m podMachine
	if err := json.Unmarshal([]byte(machine), &m); err != nil || m.Pod == "" || m.UID == "" || m.Node == "" {
		return false, fmt.Errorf("%.80q names no pod", machine)
	}
	if m.Volume != "" {
		if gone, err := isGone(k.API.get(ctx, "/api/v1/persistentvolumes/"+m.Volume, &struct{}{})); !gone {
			return false, err
		}
	}
	return k.isDead(ctx, m)
}

// isDead needs more than that the pod has gone, for a pod can be deleted by force while its node is cut off. Either
// its node has been deleted, as a provider does once the machine is no more, or its kubelet has been in touch since.
func (k *Kubernetes) isDead(ctx context.Context, m podMachine) (bool, error) {
	if gone, err := isGone(k.API.get(ctx, "/api/v1/nodes/"+m.Node, &struct{}{})); gone || err != nil {
		return gone, err
	}
	var p pod
	if gone, err := isGone(k.API.get(ctx, k.path("pods/"+m.Pod), &p)); err != nil || !gone && (p.Metadata.UID == m.UID || p.Metadata.UID == "") {
		return false, err
	}
	var lease struct{ Spec struct{ RenewTime string } }
	if err := k.API.get(ctx, "/apis/coordination.k8s.io/v1/namespaces/kube-node-lease/leases/"+m.Node, &lease); err != nil {
		return false, err
	}
	first, _ := k.renewals.LoadOrStore(m.UID, lease.Spec.RenewTime)
	return lease.Spec.RenewTime != "" && lease.Spec.RenewTime != first, nil
}

func isGone(err error) (bool, error) {
	if errors.Is(err, errNoSuchObject) {
		return true, nil
	}
	return false, err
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
