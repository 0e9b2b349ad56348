// Package frontendtest stands in for the server in tests of frontends and clients: one
// map in memory, shared by any number of pretend servers with real sockets.
package frontendtest

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/theseus-mem/theseus/internal/api"
)

const awaitFor = 200 * time.Millisecond

// Store is an api.Objects.
type Store struct {
	mu      sync.Mutex
	objects map[string]api.Result
	writes  uint64
	written chan struct{} // closed at each write
}

// NewStore returns an empty store.
func NewStore() *Store {
	return &Store{objects: make(map[string]api.Result), written: make(chan struct{})}
}

// Writes counts the puts and deletes that have been applied.
func (s *Store) Writes() int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return int(s.writes)
}

// Forget drops all record of a name, as happens in the end to a deleted object.
func (s *Store) Forget(name string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.objects, name)
}

// Apply runs a request at once. It knows conditions, but neither adds nor expiry.
func (s *Store) Apply(req api.Request) api.Result {
	s.mu.Lock()
	defer s.mu.Unlock()
	if req.Op == api.Get {
		res, ok := s.objects[req.Name]
		if !ok {
			res.Err = api.ErrNotFound
		} else if res.Err == nil && bytes.Equal(res.Version, req.Known) {
			res = api.Result{Version: res.Version, Unchanged: true}
		}
		return res
	}
	if old, ok := s.objects[req.Name]; !holds(req, ok && old.Err == nil, old.Version) {
		old.Found, old.Err = ok && old.Err == nil, api.ErrConditionFailed
		return old
	}
	s.writes++
	res := api.Result{Value: req.Value, Sum: req.Sum, Version: binary.BigEndian.AppendUint64(nil, s.writes)}
	if req.Op == api.Delete {
		res.Err = api.ErrNotFound
	}
	s.objects[req.Name] = res
	close(s.written)
	s.written = make(chan struct{})
	return api.Result{Version: res.Version}
}

func holds(req api.Request, exists bool, version api.Version) bool {
	switch req.If {
	case api.IfVersion:
		return exists && bytes.Equal(version, req.Match)
	case api.IfAbsent:
		return !exists
	case api.IfPresent:
		return exists
	}
	return true
}

// Do implements api.Objects.
func (s *Store) Do(req api.Request, done func(api.Result)) {
	if !req.Await {
		done(s.Apply(req))
		return
	}
	go func() {
		s.await(req)
		done(s.Apply(req))
	}()
}

func (s *Store) await(req api.Request) {
	for timeout := time.After(awaitFor); ; {
		s.mu.Lock()
		version, written := s.objects[req.Name].Version, s.written
		s.mu.Unlock()
		if !bytes.Equal(version, req.Known) {
			return
		}
		select {
		case <-written:
		case <-timeout:
			return
		}
	}
}

// List implements api.Objects.
func (s *Store) List(_ context.Context, prefix, cursor string, limit int) (api.Page, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	var page api.Page
	for _, name := range slices.Sorted(maps.Keys(s.objects)) {
		if name <= cursor || !strings.HasPrefix(name, prefix) || s.objects[name].Err != nil {
			continue
		}
		if len(page.Names) == limit {
			page.Cursor = page.Names[limit-1]
			break
		}
		page.Names = append(page.Names, name)
	}
	return page, nil
}

// Hook takes a server's requests in place of the store.
type Hook func(req api.Request, done func(api.Result))

// Intercept sets the server's hook, or removes it with nil.
func (s *Server) Intercept(hook Hook) { s.hook.Store(&hook) }

// Do implements api.Objects.
func (s *Server) Do(req api.Request, done func(api.Result)) {
	s.Requests.Add(1)
	req.Value = bytes.Clone(req.Value)
	if hook := s.hook.Load(); hook != nil && *hook != nil {
		(*hook)(req, done)
		return
	}
	s.Store.Do(req, done)
}

func (s *Server) Clock() uint64              { return s.Time.Load() }
func (s *Server) Avoided() bool              { return s.Sick.Load() }
func (s *Server) Strained() bool             { return false }
func (s *Server) RegionSlow() bool           { return false }
func (s *Server) Impaired() bool             { return s.Slow.Load() }
func (s *Server) Self() api.Member           { return s.Member }
func (s *Server) ClusterID() string          { return s.cluster.id }
func (s *Server) LastRecovery(string) uint64 { return s.Recovery.Load() }
func (s *Server) RefusesOlderBackups() bool  { return false }
func (s *Server) CutOff() bool               { return false }
func (s *Server) WholeNow() bool             { return s.Whole() }
func (s *Server) Whole() bool                { return !s.Short.Load() }
func (s *Server) Ready() bool                { return !s.Unready.Load() }
func (s *Server) Leaving() <-chan struct{}   { return s.leaving }

func (s *Server) Members() ([]api.Member, <-chan struct{}) {
	c := s.cluster
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Clone(c.members), c.changed
}

func (s *Server) ShardMap() *api.ShardMap { return s.cluster.shardMap.Load() }

func (s *Server) Init(context.Context, api.InitOptions) error {
	return fmt.Errorf("%w: this cluster has been founded already", api.ErrInvalid)
}

func (s *Server) Status(context.Context) (api.Status, error) {
	status := api.Status{Cluster: s.cluster.id, Replicas: 3, Settled: true}
	members, _ := s.Members()
	for _, m := range members {
		status.Servers = append(status.Servers, api.ServerStatus{Member: m, State: api.Live})
	}
	return status, nil
}

func (s *Server) Inspect(_ context.Context, name string) (api.Inspection, error) {
	return api.Inspection{Name: name, Current: []string{s.ID}}, nil
}

func (s *Server) Drain(context.Context) error {
	s.leave.Do(func() { close(s.leaving) })
	s.Unlist()
	return nil
}

func (s *Server) Restart(ctx context.Context) error { return s.Drain(ctx) }

func (s *Server) SetReplicas(context.Context, int) error { return nil }

func (s *Server) ConfirmTime(context.Context, time.Time, []string) error { return nil }

func (s *Server) Unreadable(context.Context) (api.Unreadable, error) { return api.Unreadable{}, nil }

func (s *Server) PutBack(context.Context, api.Versioned) ([]byte, error) { return nil, nil }

func (s *Server) Recover(context.Context, []string, []string) ([]int, error) { return nil, nil }

func (s *Server) Revoke(context.Context, api.Revocation) (time.Time, error) { return time.Now(), nil }
func (s *Server) Revocations(context.Context) ([]byte, error)               { return nil, nil }
func (s *Server) Forget(context.Context, []string) ([]int, error)           { return nil, nil }

func (s *Server) RaiseVersions(context.Context, api.Raise) (api.Raise, error) {
	return api.Raise{}, nil
}
