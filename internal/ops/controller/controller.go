package controller

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/wait"
)

// Platform is whatever runs the servers. Its methods are called concurrently.
type Platform interface {
	// Locate names the machine and the disk that are at a running server's address. It returns "" if those are another platform's.
	Locate(ctx context.Context, server client.Member) (machine string, err error)
	// Destroyed reports whether the platform knows that the process on that machine is dead, and that its disk is destroyed.
	Destroyed(ctx context.Context, machine string) (bool, error)
}

// Watcher is a Platform that shows some of its proof only for a moment.
type Watcher interface {
	// Watch looks out for that for a while. It is called again when it returns.
	Watch(ctx context.Context) error
}

// ErrNeverKnown is Locate's answer for a disk of which the platform could never say that it is destroyed.
var ErrNeverKnown = errors.New("it will never be forgotten by itself")

// errNotOurs is logged for a server that the platform doesn't know.
var errNotOurs = errors.New("it is not this platform's, so this controller will never forget it")

// Machines has what Locate said, by the server's id.
type Machines map[string]string

// destroyedMachine replaces the note of a machine that is destroyed, since platforms soon forget those. No machine's name has space around it.
const destroyedMachine = " destroyed "

// Store keeps the Machines while the controller is not running.
type Store interface {
	Load(ctx context.Context) (Machines, error)
	Save(ctx context.Context, machines Machines) error
}

// Cluster is the part of a client.Client that the controller uses.
type Cluster interface {
	Status(ctx context.Context) (client.Status, error)
	StatusAt(ctx context.Context, address string) (client.Status, error)
	Forget(ctx context.Context, servers []string) (lostShards []int, err error)
	Close() error
}

const (
	// locateEvery is how often a server is located again, though nothing suggests that it has moved.
	locateEvery = time.Minute
	// forgetFor is the time that one call is given to merge set-aside disks. The next takes up where it stopped.
	forgetFor = time.Minute
	// lostPause keeps shards that only 'recover' can help from costing a census at each look.
	lostPause = 10 * time.Second
	// maxQuestions is how many servers the platform is asked about at once. A hook may take a core and 70 MB.
	maxQuestions = 8
)

// Controller is set up by its exported fields.
type Controller struct {
	Dial     func(ctx context.Context) (Cluster, error)
	Platform Platform
	Store    Store
	Log      *slog.Logger
	Every    time.Duration // between looks at the status
	Timeout  time.Duration // for each answer of the cluster, the platform or the store

	mu       sync.Mutex
	machines Machines
	located  map[string]sighting // by id
	problems map[string]string   // the last that was logged, by subject
}

type sighting struct {
	address string
	at      time.Time
}

// Run ends with its context. It fails only if the store can't be read at the start.
func (c *Controller) Run(ctx context.Context) error {
	saved, err := within(ctx, c.Timeout, c.Store.Load)
	if err != nil {
		return fmt.Errorf("can't read the servers' machines: %w", err)
	}
	c.machines, c.located, c.problems = Machines{}, map[string]sighting{}, map[string]string{}
	maps.Copy(c.machines, saved)
	var loops sync.WaitGroup // apart, so that a server which is slow to locate delays no other's 'forget'
	loops.Go(func() { c.poll(ctx, "can't end a wait", c.forgetDestroyed) })
	loops.Go(func() {
		c.poll(ctx, "can't note the servers' machines", func(ctx context.Context, db Cluster, status client.Status) error {
			machines := c.locateAll(ctx, db, status)
			if maps.Equal(machines, saved) {
				return nil
			}
			saving, cancel := context.WithTimeout(ctx, c.Timeout)
			defer cancel()
			err := c.Store.Save(saving, machines)
			if err == nil {
				saved = machines
			}
			return err
		})
	})
	if watcher, is := c.Platform.(Watcher); is {
		for again := true; again; again = wait.Sleep(ctx, c.Every) {
			c.report(ctx, "can't watch the platform", "", watcher.Watch(ctx))
		}
	}
	loops.Wait()
	return nil
}

// poll gives each status to step. After a failure it connects afresh, as another server may know better. It does
// so too while shards seem lost, since that is all that a server sees which is cut off from its peers.
func (c *Controller) poll(ctx context.Context, failure string, step func(context.Context, Cluster, client.Status) error) {
	session := func() error {
		db, err := within(ctx, c.Timeout, c.Dial)
		if err != nil {
			return err
		}
		defer db.Close()
		for {
			status, err := within(ctx, c.Timeout, db.Status)
			if err == nil && status.Cluster == "" {
				err = errors.New("the server that answered is in no cluster yet")
			}
			if err == nil {
				err = step(ctx, db, status)
			}
			if err != nil || len(status.Lost) > 0 {
				return err
			}
			if c.report(ctx, failure, "", nil); !wait.Sleep(ctx, c.Every) {
				return nil
			}
		}
	}
	for again := true; again; again = wait.Sleep(ctx, c.Every) {
		c.report(ctx, failure, "", session())
	}
}

// destroyed asks about every stopped server, awaited or not. The command is refused while one that holds shards is left out,
// and the platform may no longer know once a wait has begun.
func (c *Controller) destroyed(ctx context.Context, status client.Status) (ids []string) {
	c.mu.Lock()
	stopped := maps.Clone(c.machines)
	c.mu.Unlock()
	for _, server := range running(status) {
		delete(stopped, server.ID)
	}
	var all errgroup.Group
	all.SetLimit(maxQuestions)
	for id, machine := range stopped {
		all.Go(func() error {
			if machine != destroyedMachine {
				is, err := within(ctx, c.Timeout, func(ctx context.Context) (bool, error) { return c.Platform.Destroyed(ctx, machine) })
				if c.report(ctx, "can't tell whether a server is destroyed", id, err); !is || err != nil {
					return nil
				}
			}
			c.mu.Lock()
			defer c.mu.Unlock()
			if c.machines[id] == machine { // or else it has just been found elsewhere
				c.machines[id], ids = destroyedMachine, append(ids, id)
			}
			return nil
		})
	}
	all.Wait()
	slices.Sort(ids)
	return ids
}

func (c *Controller) forgetDestroyed(ctx context.Context, db Cluster, status client.Status) error {
	destroyed := c.destroyed(ctx, status)
	if !slices.ContainsFunc(destroyed, func(id string) bool { return slices.Contains(status.WaitingFor, id) }) {
		return nil
	}
	lost, err := within(ctx, forgetFor, func(ctx context.Context) ([]int, error) { return db.Forget(ctx, destroyed) })
	switch {
	case err != nil:
		return err
	case len(lost) > 0:
		c.Log.Error("destroyed servers have left shards without a majority; see 'theseus recover'", "servers", destroyed, "shards", len(lost))
		wait.Sleep(ctx, lostPause)
	default:
		c.Log.Info("destroyed servers are no longer waited for", "servers", destroyed)
	}
	return nil
}

// locateAll brings the notes up to date, and returns a copy.
func (c *Controller) locateAll(ctx context.Context, db Cluster, status client.Status) Machines {
	var all errgroup.Group
	all.SetLimit(maxQuestions)
	located := map[string]sighting{}
	for _, server := range running(status) {
		if last := c.located[server.ID]; last.address == server.Address && time.Since(last.at) < locateEvery {
			c.mu.Lock()
			located[server.ID] = last
			c.mu.Unlock()
			continue
		}
		all.Go(func() error {
			machine, err := within(ctx, c.Timeout, func(ctx context.Context) (string, error) { return c.locate(ctx, db, server) })
			if err == nil && machine == "" {
				err = fmt.Errorf("%s: %w", server.Address, errNotOurs)
			}
			c.report(ctx, "can't tell which machine a server is on", server.ID, err)
			c.mu.Lock()
			defer c.mu.Unlock()
			last, seen := c.located[server.ID]
			switch {
			case err == nil || errors.Is(err, ErrNeverKnown) || errors.Is(err, errNotOurs):
				located[server.ID], c.machines[server.ID] = sighting{server.Address, time.Now()}, machine
			case seen && last.address != server.Address, last.at.IsZero() && c.machines[server.ID] == destroyedMachine:
				c.machines[server.ID] = "" // its old machine may well be destroyed
			case seen:
				located[server.ID] = last
			}
			return nil
		})
	}
	all.Wait()
	c.mu.Lock()
	defer c.mu.Unlock()
	needless := func(id string) bool { // a server that keeps copies of lost shards is not listed
		return len(status.Lost)+len(status.Waits) == 0 && !slices.ContainsFunc(status.Servers, func(s client.ServerStatus) bool { return s.ID == id })
	}
	maps.DeleteFunc(c.machines, func(id, machine string) bool { return machine == "" || needless(id) })
	for id, last := range c.located {
		if _, is := located[id]; !is && c.machines[id] != "" {
			located[id] = sighting{address: last.address} // it has stopped, and may start anywhere
		}
	}
	c.located = located
	return maps.Clone(c.machines)
}

// locate has the server itself answer between two looks at its address. The status may be seconds old, and addresses are reused.
func (c *Controller) locate(ctx context.Context, db Cluster, server client.Member) (string, error) {
	before, err := c.Platform.Locate(ctx, server)
	c.mu.Lock()
	_, noted := c.machines[server.ID]
	c.mu.Unlock()
	if err != nil || before == "" && !noted { // a noted server may have died with its machine, a moment ago
		return "", err
	}
	own, err := db.StatusAt(ctx, server.Address)
	if err != nil {
		return "", err
	}
	after, err := c.Platform.Locate(ctx, server)
	if err == nil && (own.Self.ID != server.ID || after != before) {
		err = fmt.Errorf("its address, %s, has changed hands", server.Address)
	}
	return after, err
}

// report logs a problem once, until it changes or ends.
func (c *Controller) report(ctx context.Context, problem, server string, err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	switch subject := problem + server; {
	case err == nil:
		delete(c.problems, subject)
	case ctx.Err() == nil && c.problems[subject] != err.Error():
		if len(c.problems) >= maxRemembered {
			clear(c.problems)
		}
		c.problems[subject] = err.Error()
		c.Log.Warn(problem, "server", server, "error", err)
	}
}

// maxRemembered bounds what is remembered of servers that have long gone.
const maxRemembered = 10_000

func running(status client.Status) (members []client.Member) {
	for _, server := range status.Servers {
		if server.Address != "" {
			members = append(members, server.Member)
		}
	}
	return members
}

func within[T any](ctx context.Context, timeout time.Duration, call func(context.Context) (T, error)) (T, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return call(ctx)
}
