package faults

import (
	"fmt"
	"sync"
	"testing"

	"github.com/theseus-mem/theseus/internal/lab/cluster"
)

func TestAMachineStopsWithAllItsServersAndNoCallFails(t *testing.T) {
	if !*full {
		t.Skip("needs -full")
	}
	c := empty(t, cluster.Options{Shards: 32})
	boot := func(machine int) (servers []*cluster.Server) {
		for range 2 {
			s, err := c.AddSpec(bounded(t), cluster.Spec{Region: "a", Flags: []string{"--machine", fmt.Sprint("m", machine)}})
			must(t, err)
			servers = append(servers, s)
		}
		return servers
	}
	first := boot(1)
	second := boot(2)
	must(t, c.Init(bounded(t)))
	c.says("status", "Would not survive the loss of a machine that runs several servers: 32 shards")
	boot(3)
	witness := c.pinned(boot(4)[0])
	apart := func() {
		eventually(t, "no shard to depend on a machine", func() error {
			s, err := witness.Status(bounded(t))
			if err == nil && (!s.Settled || len(s.MachineExposed) > 0) {
				err = fmt.Errorf("%d shards do, and %d are moving", len(s.MachineExposed), s.Moving)
			}
			return err
		})
	}
	c.settle()
	apart()
	l := startLoad(t, c.Target(), traffic{clients: 6, size: 512, hotWrites: 60, mixed: 100, fresh: 30})
	l.flow()
	for _, s := range first {
		s.Kill()
	}
	for _, s := range first {
		must(t, s.Remove())
	}
	c.settle()
	apart()
	l.flow()
	boot(5)
	var drains sync.WaitGroup
	for _, s := range second {
		drains.Go(func() {
			if exit := s.Terminate(waitLimit); exit.Code != 0 {
				t.Errorf("%s did not drain: %+v\n%s", s.Name, exit, s.LogTail())
			}
		})
	}
	drains.Wait()
	for _, s := range second {
		must(t, s.Remove())
	}
	c.settle()
	apart()
	l.finish()
	if s := summarise(l.history.History().Ops); s.failed() > 0 {
		t.Errorf("calls failed: %v", s)
	}
}
