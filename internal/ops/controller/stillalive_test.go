package controller

import "testing"

// destroyedAfterDeleting removes API objects. The kubelet goes on renewing its lease, and never reports that the container has ended.
func destroyedAfterDeleting(t *testing.T, objects ...string) bool {
	m, k := onKubernetes(t, "")
	machine := locatePod(t, k)
	m.Delete(objects...)
	for second := range 3 {
		destroyed, err := k.Destroyed(t.Context(), machine)
		if err != nil {
			t.Fatal(err)
		}
		if destroyed {
			return true
		}
		m.Renew(podName, 1+second)
	}
	return false
}

func TestARunningPodOutlivesItsNodeObject(t *testing.T) {
	if destroyedAfterDeleting(t) {
		t.Fatal("the server is taken for destroyed, though nothing was deleted")
	}
	if destroyedAfterDeleting(t, itsNode) {
		t.Error("the server is taken for destroyed, though its pod is Running and its lease advances")
	}
}

func TestAServerMayOutliveAPodThatIsDeletedByForce(t *testing.T) {
	if destroyedAfterDeleting(t) {
		t.Fatal("the server is taken for destroyed, though nothing was deleted")
	}
	if destroyedAfterDeleting(t, itsPod) {
		t.Error("the server is taken for destroyed, though nothing says that its container has ended")
	}
}
