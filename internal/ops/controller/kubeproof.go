package controller

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"sync"
)

// An object that is missing from the API says nothing of a machine. A process is dead only on the word of its
// kubelet, or of whoever marked its node as out of service. A volume's disk is destroyed only on its provisioner's.

// fate is what has been seen of a pod. A higher one stands.
type fate int

const (
	mayRun       fate = iota
	ended             // its process is dead, and will not be started again
	diskOutlives      // its disk has gone to another pod, or is to be kept
)

// fates outlast the objects that showed them, which Kubernetes deletes within seconds.
type fates struct {
	mu    sync.Mutex
	byUID map[string]fate
}

// raise records a fate, and returns the one that stands.
func (f *fates) raise(uid string, to fate) fate {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.byUID == nil || len(f.byUID) >= maxRemembered {
		f.byUID = map[string]fate{}
	}
	f.byUID[uid] = max(f.byUID[uid], to)
	return f.byUID[uid]
}

// hasEnded reports whether the kubelet has seen the pod's containers end for good. The garbage collector
// marks a lost node's pods as failed too, and a kubelet calls a container terminated when it can't find it.
func (p pod) hasEnded() bool {
	for _, container := range p.Status.ContainerStatuses {
		if end := container.State.Terminated; end == nil || end.Reason == "ContainerStatusUnknown" {
			return false
		}
	}
	return len(p.Status.ContainerStatuses) > 0 && (p.Status.Phase == "Succeeded" || p.Status.Phase == "Failed") &&
		!slices.Contains(p.Status.Conditions, reason{"DeletionByPodGC"})
}

// goesWithItsDisk reports whether the object can go only once its provisioner has deleted the disk.
func (v persistentVolume) goesWithItsDisk() bool {
	return v.Spec.PersistentVolumeReclaimPolicy == "Delete" && slices.ContainsFunc(v.Metadata.Finalizers, func(name string) bool {
		return name == "external-provisioner.volume.kubernetes.io/finalizer" || name == "kubernetes.io/pv-controller"
	})
}

// Watch implements Watcher. Its calls must not overlap.
func (k *Kubernetes) Watch(ctx context.Context) error {
	return watch(ctx, k.API, k.podsPath(), &k.watched, func(p pod) {
		if p.hasEnded() {
			k.fates.raise(p.Metadata.UID, ended)
		}
	})
}

// Destroyed implements Platform.
func (k *Kubernetes) Destroyed(ctx context.Context, machine string) (bool, error) {
	var m podMachine
	if json.Unmarshal([]byte(machine), &m) != nil || slices.Contains([]string{m.Pod, m.UID, m.Node, m.NodeUID}, "") {
		return false, fmt.Errorf("%.80q names no pod and node", machine)
	}
	var volume persistentVolume
	var holder pod // of the name
	var host node
	if m.Volume != "" {
		if err := k.lookUp(ctx, volumesPath+m.Volume, &volume, &volume.Metadata); err != nil {
			return false, err
		}
	}
	// The pod comes first. A node that is out of service could return, and start a pod that had not yet gone.
	if err := errors.Join(k.lookUp(ctx, k.path("pods/"+m.Pod), &holder, &holder.Metadata), k.lookUp(ctx, nodesPath+m.Node, &host, &host.Metadata)); err != nil {
		return false, err
	}
	podRemains := holder.Metadata.UID == m.UID
	outOfService := host.Metadata.UID == m.NodeUID && slices.Contains(host.Spec.Taints, taint{"node.kubernetes.io/out-of-service"})
	if podRemains && holder.hasEnded() || !podRemains && outOfService {
		k.fates.raise(m.UID, ended)
	}
	if m.Volume == "" || volume.Metadata.UID != m.VolumeUID {
		return k.fates.raise(m.UID, mayRun) == ended, nil
	}
	successors, err := "", error(nil)
	if !podRemains && holder.Spec.NodeName != "" {
		successors, err = k.volumeOf(ctx, holder)
	}
	if successors == m.Volume || volume.Spec.PersistentVolumeReclaimPolicy != "Delete" {
		k.fates.raise(m.UID, diskOutlives)
	}
	return false, err
}

// lookUp leaves the object, whose metadata that is, empty if it has gone.
func (k *Kubernetes) lookUp(ctx context.Context, resource string, object any, its *metadata) error {
	err := k.API.get(ctx, resource, object)
	switch {
	case errors.Is(err, errNoSuchObject):
		return nil
	case err == nil && its.UID == "":
		return fmt.Errorf("%s has no UID", resource)
	}
	return err
}
