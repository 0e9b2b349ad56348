package controller

import (
	"testing"

	"github.com/theseus-mem/theseus/internal/lab/testutil/openbug"
)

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
	bug := openbug.Expect(t, "controller-forgets-live-server")
	if destroyedAfterDeleting(t) {
		t.Fatal("the server is taken for destroyed, though nothing was deleted")
	}
	if destroyedAfterDeleting(t, itsNode) {
		bug.Error("the server is taken for destroyed, though its pod is Running and its lease advances")
	}
}

func TestAServerMayOutliveAPodThatIsDeletedByForce(t *testing.T) {
	bug := openbug.Expect(t, "controller-forgets-force-deleted-pod")
	if destroyedAfterDeleting(t) {
		t.Fatal("the server is taken for destroyed, though nothing was deleted")
	}
	if destroyedAfterDeleting(t, itsPod) {
		bug.Error("the server is taken for destroyed, though nothing says that its container has ended")
	}
}
