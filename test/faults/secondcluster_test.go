package faults

import (
	"errors"
	"strings"
	"testing"

	"github.com/theseus-mem/theseus/internal/lab/cluster"
)

// A newcomer's --join has a stale address, which now belongs to a second cluster. It calls there before and after it has joined the first.
func TestANewClusterIsNotTakenIntoOneThatCallsIt(t *testing.T) {
	if !*full {
		t.Skip("needs -full")
	}
	t.Parallel()
	old, fresh := start(t, cluster.Options{Shards: 8}), empty(t, cluster.Options{Shards: 8})
	called := fresh.add("a")
	fresh.add("b")
	fresh.add("c")
	_, err := old.AddSpec(bounded(t), cluster.Spec{Region: "a", Join: []string{called.Address}})
	must(t, err)
	eventually(t, "the called server says why it doesn't join", func() error {
		for _, s := range fresh.Servers() {
			if status, err := s.Status(bounded(t)); err == nil && status.Cluster != "" {
				t.Fatalf("%s has been taken into cluster %s", s.Name, status.Cluster)
			}
		}
		if !strings.Contains(readLog(t, called), "no server in --join belongs to it") {
			return errors.New("it has not")
		}
		return nil
	})
	must(t, fresh.Init(bounded(t)))
	old.settle()
	for _, c := range []testCluster{old, fresh} {
		status, err := c.Servers()[0].Status(bounded(t))
		if must(t, err); len(status.Servers) != len(c.Servers()) {
			t.Errorf("a cluster of %d servers lists %+v", len(c.Servers()), status.Servers)
		}
	}
}
