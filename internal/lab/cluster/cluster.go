// Package cluster runs real Theseus servers as child processes, and does to them
// what the world does: replaces, kills, pauses, slows and isolates them.
//
//	c, err := cluster.Start(ctx, cluster.Options{Binary: path, Servers: 6})
//	defer c.Close()
//	db, err := client.Dial(ctx, c.Target(), c.Login()...)
//
// Every method is safe for concurrent use.
package cluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/theseus-mem/theseus/internal/core/space"
)

// ThreeRegions is the --emulate-rtt of the regions that the workloads use.
const ThreeRegions = "a-b=40,b-c=80,a-c=120"

// Options describe a cluster. The zero value is three servers of the running
// program, in regions a, b and c, with no delay between them.
type Options struct {
	Binary      string        // default: the running program
	Dir         string        // for disks and logs; default: a temporary folder that Close removes
	Regions     []string      // default: a, b, c
	Servers     int           // dealt to the regions in turn; default: one each
	Zones       int           // in each region, named z1, z2 ...; zero makes each server its own
	Replicas    int           // zero is the server's default
	DataRegions space.Regions // the default space's list, if any
	Shards      int           // zero is the server's default
	RTT         string        // as --emulate-rtt
	JitterMS    float64       // as --emulate-jitter
	Flags       []string      // more flags for every server
	Env         []string      // more environment for every server
	Cores       int           // GOMAXPROCS for every server; zero leaves it alone
	Balanced    bool          // a load balancer checks the servers, so they linger as they leave
	CPUs        string        // pins every server to these CPUs, as taskset -c does

	Secure      bool   // turn on TLS and tokens, with credentials made in Dir
	Credentials string // the same, with a folder that 'theseus credentials new' made

	PortBase int    // take the lowest free ports from here; default: anywhere outside the ephemeral range
	Host     string // the name by which other machines reach this one; default: loopback only
	Label    string // goes between region and number in servers' names, to tell machines apart
	// LateWipes moves a removed server's disk out of reach, and deletes it with EmptyBin or when room is short.
	// Deleting gigabytes stalls the syncs of the servers that share the device, which a real server's end would not.
	LateWipes bool
	Detach    bool // servers outlive this process, for Adopt to find again
}

// Spec is what one server has beyond the cluster's Options.
type Spec struct {
	Region string
	Zone   string // default: of the region's Options.Zones, the one with the fewest servers that have not been told to stop
	Flags  []string
	Join   []string // besides this cluster's running servers
	Ports  Ports    // used where free, say to take over a retired server's address
}

// Cluster is a set of servers on this machine.
type Cluster struct {
	opts    Options
	tempDir bool
	bin     bin

	mu      sync.Mutex
	servers []*Server // those not yet removed
	retired []func()  // these release the ports of removed servers, oldest first
	made    int
	closed  bool
}

// New returns a cluster with no servers.
func New(opts Options) (*Cluster, error) {
	c := &Cluster{opts: opts, tempDir: opts.Dir == ""}
	var err error
	if opts.Binary == "" {
		if c.opts.Binary, err = os.Executable(); err != nil {
			return nil, err
		}
	}
	if len(opts.Regions) == 0 {
		c.opts.Regions = []string{"a", "b", "c"}
	}
	if c.tempDir {
		c.opts.Dir, err = os.MkdirTemp("", "theseus-")
	} else if c.opts.Dir, err = filepath.Abs(opts.Dir); err == nil {
		err = os.MkdirAll(c.opts.Dir, 0o755)
	}
	if err == nil {
		err = c.prepareCredentials()
	}
	return c, err
}

// Start returns a cluster that is initialised and settled.
func Start(ctx context.Context, opts Options) (*Cluster, error) {
	c, err := New(opts)
	if err != nil {
		return nil, err
	}
	if err := c.Bootstrap(ctx); err != nil {
		return nil, errors.Join(err, c.Close())
	}
	return c, nil
}

// Bootstrap starts the first servers, initialises them and waits until they settle.
func (c *Cluster) Bootstrap(ctx context.Context) error {
	for i := range cmp.Or(c.opts.Servers, len(c.opts.Regions)) {
		spec := Spec{Region: c.opts.Regions[i%len(c.opts.Regions)]}
		if _, err := c.AddSpec(ctx, spec); err != nil {
			return err
		}
	}
	return c.Init(ctx)
}

// Add starts an empty server, and returns when it answers HTTP.
func (c *Cluster) Add(ctx context.Context, region string) (*Server, error) {
	return c.AddSpec(ctx, Spec{Region: region})
}

// AddSpec is Add with flags, seeds or ports of the caller's choosing.
func (c *Cluster) AddSpec(ctx context.Context, spec Spec) (*Server, error) {
	s, err := c.Prepare(spec)
	if err != nil {
		return nil, err
	}
	return s, s.Start(ctx)
}

// Prepare gives a new server its ports and the name of its folder, without starting it.
func (c *Cluster) Prepare(spec Spec) (*Server, error) {
	ports, release, err := ReservePorts(c.opts.PortBase)
	if err != nil {
		return nil, err
	}
	spec.Ports = ports.preferring(spec.Ports)
	c.mu.Lock()
	defer c.mu.Unlock()
	spec.Zone = cmp.Or(spec.Zone, c.emptiestZone(spec.Region))
	for {
		c.made++
		s := c.newServer(spec.Region+c.opts.Label+strconv.Itoa(c.made), spec)
		if _, err := os.Stat(s.Log); err == nil {
			continue // an earlier cluster in the same folder had that name
		}
		s.releasePorts = release
		c.servers = append(c.servers, s)
		return s, nil
	}
}

// emptiestZone is the zone of a region with the fewest servers that are running and staying. The caller holds c.mu.
func (c *Cluster) emptiestZone(region string) (emptiest string) {
	servers := map[string]int{}
	for _, s := range c.servers {
		if s.Region == region && s.staying() {
			servers[s.Zone]++
		}
	}
	for i := range c.opts.Zones {
		if zone := "z" + strconv.Itoa(i+1); i == 0 || servers[zone] < servers[emptiest] {
			emptiest = zone
		}
	}
	return emptiest
}

// Servers lists the servers that have not been removed, oldest first.
func (c *Cluster) Servers() []*Server {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Clone(c.servers)
}

// Running lists the servers that have a process, paused or not.
func (c *Cluster) Running() []*Server {
	return slices.DeleteFunc(c.Servers(), func(s *Server) bool { return !s.Running() })
}

// ByID finds the server that has the given id, or returns nil.
func (c *Cluster) ByID(id string) *Server {
	for _, s := range c.Servers() {
		if s.ID() == id {
			return s
		}
	}
	return nil
}

// Addresses lists the native addresses of the running servers.
func (c *Cluster) Addresses() []string {
	var addresses []string
	for _, s := range c.Running() {
		addresses = append(addresses, s.Address)
	}
	return addresses
}

// Dir holds each server's disk and log.
func (c *Cluster) Dir() string { return c.opts.Dir }

// Target is the cluster's stable name for client.Dial: a file that always
// lists the running servers.
func (c *Cluster) Target() string { return "file:" + c.addressFile() }

func (c *Cluster) addressFile() string { return filepath.Join(c.opts.Dir, "addresses") }

func (c *Cluster) publishAddresses() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	var lines strings.Builder
	for _, s := range c.servers {
		if s.Running() {
			fmt.Fprintln(&lines, s.Address)
		}
	}
	draft := c.addressFile() + ".new"
	if err := os.WriteFile(draft, []byte(lines.String()), 0o644); err != nil {
		return err
	}
	return os.Rename(draft, c.addressFile())
}

// CloseKeepingLogs kills every server and wipes its disk. The logs stay in Dir.
func (c *Cluster) CloseKeepingLogs() error {
	c.mu.Lock()
	c.closed = true
	c.mu.Unlock()
	var removals errgroup.Group
	for _, s := range c.Servers() {
		removals.Go(s.Remove)
	}
	defer c.releaseRetired(0)
	return errors.Join(removals.Wait(), c.EmptyBin())
}

// Close also removes Dir, if it is temporary.
func (c *Cluster) Close() error {
	err := c.CloseKeepingLogs()
	if c.tempDir {
		err = errors.Join(err, os.RemoveAll(c.opts.Dir))
	}
	return err
}
