package dev

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/theseus-mem/theseus/internal/lab/cluster"
)

const (
	// maxServers keeps a held-down button from filling the machine.
	maxServers   = 80
	startTimeout = 30 * time.Second

	// What a server tells its supervisor.
	exitDrained = 0
	exitRestart = 75
)

// fleet does to the servers what the buttons ask.
type fleet struct {
	life     context.Context
	workers  *sync.WaitGroup
	cluster  *cluster.Cluster
	regions  []string
	changing sync.Mutex // one action at a time
	opening  sync.Mutex // the plaza
	hasPlaza bool

	notes sync.Map // from *cluster.Server to note
	out   *log.Logger
}

type note struct {
	id      string // kept, since a frozen server can't be asked
	leaving bool
}

func newFleet(life context.Context, workers *sync.WaitGroup, c *cluster.Cluster, out io.Writer) *fleet {
	f := &fleet{life: life, workers: workers, cluster: c, out: log.New(out, "", 0)}
	for _, s := range c.Servers() {
		f.follow(s)
		if !slices.Contains(f.regions, s.Region) {
			f.regions = append(f.regions, s.Region)
		}
	}
	workers.Go(f.keepTime)
	return f
}

// follow looks after a server that has just started. It tells of its end, since
// people will drain and kill servers to see what happens.
func (f *fleet) follow(s *cluster.Server) {
	id, process := s.ID(), s.Process()
	f.notes.Store(s, note{id: id})
	f.workers.Go(func() {
		select {
		case <-f.life.Done():
		case <-process.Done():
			f.out.Printf("Server %s at %s exited with status %d.", id, s.Address, process.ExitCode())
			switch process.ExitCode() {
			case exitDrained:
				_ = s.Remove() // what is left goes with the cluster's folder
			case exitRestart:
				if err := f.start(s); err != nil {
					f.out.Printf("It could not be restarted: %v", err)
				}
			}
		}
	})
}

func (f *fleet) note(s *cluster.Server) note {
	kept, _ := f.notes.Load(s)
	n, _ := kept.(note)
	return n
}

func (f *fleet) byID(id string) *cluster.Server {
	for _, s := range f.cluster.Servers() {
		if f.note(s).id == id {
			return s
		}
	}
	return nil
}

// pick returns the oldest server that is awake, and if possible staying; or nil.
func (f *fleet) pick() *cluster.Server {
	var leaving *cluster.Server
	for _, s := range slices.DeleteFunc(f.cluster.Running(), (*cluster.Server).Paused) {
		if !f.note(s).leaving {
			return s
		}
		leaving = s
	}
	return leaving
}

func (f *fleet) add(region string) error {
	if !slices.Contains(f.regions, region) {
		return fmt.Errorf("there is no region %q", region)
	}
	s, err := f.cluster.Prepare(cluster.Spec{Region: region})
	if err != nil {
		return err
	}
	if err := f.start(s); err != nil {
		return errors.Join(err, s.Remove())
	}
	return nil
}

func (f *fleet) start(s *cluster.Server) error {
	if len(f.cluster.Running()) > maxServers {
		return fmt.Errorf("more than %d servers are running already", maxServers)
	}
	ctx, cancel := context.WithTimeout(f.life, startTimeout)
	defer cancel()
	if err := s.Start(ctx); err != nil {
		return err
	}
	f.follow(s)
	f.out.Printf("Server %s at %s started in region %s, as process %d.", f.note(s).id, s.Address, s.Region, s.Process().Pid())
	return nil
}

// replace starts an empty server beside s, which drains if it is running.
func (f *fleet) replace(s *cluster.Server) error {
	n := f.note(s)
	if n.leaving {
		return errors.New("that server is being replaced already")
	}
	if err := f.add(s.Region); err != nil {
		return err
	}
	n.leaving = true
	f.notes.Store(s, n)
	s.Signal(syscall.SIGTERM)
	s.Resume()
	return nil
}
