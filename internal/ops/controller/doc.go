// Package controller runs 'forget' for the servers that their platform says are destroyed.
//
// A server that has died can no longer say where it ran, and its address may be another's by then. So the controller
// notes each server's machine while the server answers, and keeps those notes outside the cluster, where they outlive a power cut.
//
// Invariant: a server is named only if the platform has said, of the noted machine, that the
// process is dead and the disk destroyed. No note, an error and a timeout all mean that it is not.
//
// On Kubernetes it may read pods, claims, volumes and nodes, and write one ConfigMap. A Node or a pod that has merely been deleted
// proves nothing, since its process may run on, and nor does a node that is NotReady. The controller must be running while the
// proof is visible. Provisioners usually set a volume's finalizer from Kubernetes 1.31. docs/operating.md says what counts as
// proof.
package controller
