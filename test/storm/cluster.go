//go:build linux

package main

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/theseus-mem/theseus/client"
)

// The checker sits on a bridge. Every machine is a network namespace plugged into that.
const checkerIP, stableName = "10.77.0.1", "all.theseus.test:7400"

type machine struct {
	ip, link string
	pid      string // of a process that holds the namespace
}

func (m *machine) command(args ...string) *exec.Cmd {
	return exec.Command("nsenter", append([]string{"-t", m.pid, "-n"}, args...)...)
}

// A server is a disk in a machine. Its supervisor starts it whenever nothing holds it down.
type server struct {
	*machine
	name, region, dir string
	zone, join        string
	program           string
	volume            volume
	gone              chan struct{} // closed once its disk is wiped

	// These are under cluster.mu.
	process          *os.Process
	holds            int
	killed, doomed   bool // by us: this process; the server with its disk
	draining, termed bool // the server should drain; this process has been told
	clock            time.Duration
}

type cluster struct {
	*run
	mu       sync.Mutex
	servers  []*server             // those not wiped
	spare    map[string][]*machine // whose servers were wiped
	machines int
	made     int
	hosts    *os.File
	backups  []backup // that were finished
	banks    []*bank
	banned   []string // tokens
}

func must(cmd *exec.Cmd) {
	if out, err := cmd.CombinedOutput(); err != nil {
		panic(fmt.Sprintf("%v: %v: %s", cmd.Args, err, out))
	}
}

func shell(format string, args ...any) { must(exec.Command("sh", "-ec", fmt.Sprintf(format, args...))) }

func startCluster(r *run) *cluster {
	if os.Getpid() != 1 {
		panic("use the run script, which gives each seed namespaces of its own")
	}
	c := &cluster{run: r, spare: map[string][]*machine{}}
	c.hosts, _ = os.Create(filepath.Join(r.dir, "hosts"))
	shell("ip link set lo up; ip link add br0 address 02:00:00:00:00:01 type bridge; ip addr add %s/16 dev br0; ip link set br0 up; mount --bind %s /etc/hosts", checkerIP, c.hosts.Name())
	if r.TLS {
		args := []string{"credentials", "new", r.dir + "/creds"}
		for i := 0; *guests != "" && i < 3*80; i++ { // Node checks each server's address
			args = append(args, "--host", fmt.Sprintf("10.77.%d.%d", 1+i%3, 1+i/3))
		}
		must(exec.Command(*binary, args...))
	}
	r.loadCredentials()
	for i := range r.Servers {
		c.add(regions[i%3], false)
	}
	await(time.Minute, func() bool { return len(c.status(c.all()[0]).Servers) == r.Servers })
	must(c.cli("init", "--replicas", fmt.Sprint(r.Copies), "--shards", fmt.Sprint(r.Shards)))
	if !await(time.Minute, c.settled) {
		panic("the new cluster did not settle")
	}
	create := []string{"space", "create", homeSpace, "--shards", fmt.Sprint(r.Shards), fmt.Sprint("--transactions=", r.Transactions)}
	if r.Survive != "" {
		create = append(create, "--home", "a", "--survive", r.Survive)
	}
	if r.space() == homeSpace {
		must(c.cli(create...))
	}
	return c
}

func (c *cluster) cli(args ...string) *exec.Cmd {
	if args = append(args, "--addr", stableName); c.TLS {
		args = append(args, "--ca", c.dir+"/creds/ca.pem", "--token-file", c.dir+"/creds/admin.token")
	}
	return exec.Command(*binary, args...)
}

func (c *cluster) locked(f func()) { c.mu.Lock(); defer c.mu.Unlock(); f() }

func (c *cluster) all() (all []*server) {
	c.locked(func() { all = slices.Clone(c.servers) })
	return all
}

// publish makes the stable name list the servers. The file is padded so that it is never seen cut short.
func (c *cluster) publish() {
	text, urls := "127.0.0.1 localhost\n", []string{}
	for _, s := range c.servers {
		text += s.ip + " all.theseus.test\n"
		urls = append(urls, c.url(s))
	}
	os.WriteFile(c.dir+"/urls.new", []byte(strings.Join(urls, ",")), 0o644)
	os.Rename(c.dir+"/urls.new", c.dir+"/urls")
	c.hosts.WriteAt(fmt.Appendf(nil, "%-4000s\n", text), 0)
}

func (c *cluster) newMachine(region string) *machine {
	var n int
	c.locked(func() { c.machines++; n = c.machines })
	holder := exec.Command("sleep", "infinity")
	holder.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET}
	if err := holder.Start(); err != nil {
		panic(err)
	}
	m := &machine{fmt.Sprintf("10.77.%d.%d", 1+slices.Index(regions, region), n), fmt.Sprint("v", n), fmt.Sprint(holder.Process.Pid)}
	shell("ip link add %[1]s type veth peer name eth0 netns %s; ip link set %[1]s master br0 up", m.link, m.pid)
	must(m.command("sh", "-ec", "ip link set lo up; ip addr add "+m.ip+"/16 dev eth0; ip link set eth0 up"))
	return m
}

// add starts a server with an empty disk, perhaps at the address of one that has gone.
func (c *cluster) add(region string, oldAddress bool) *server {
	s := &server{region: region, gone: make(chan struct{})}
	c.locked(func() {
		c.made++
		if s.name, s.program = fmt.Sprint(region, c.made), *binary; *earlier != "" && c.made <= c.Servers {
			s.program = *earlier
		}
		if spare := c.spare[region]; oldAddress && len(spare) > 0 {
			s.machine, c.spare[region] = spare[len(spare)-1], spare[:len(spare)-1]
		}
	})
	if s.machine == nil {
		s.machine = c.newMachine(region)
	}
	shell("ip link set %s up", s.link)
	if s.dir = filepath.Join(c.dir, "disks", s.name); c.Volumes {
		s.volume.create(s.dir)
	}
	c.locked(func() {
		s.zone = c.emptiestZone(region)
		c.servers, s.join = append(c.servers, s), stableName
		if c.publish(); c.FixedJoin {
			var addresses []string
			for _, o := range c.servers {
				addresses = append(addresses, o.ip+":7400")
			}
			s.join = strings.Join(addresses, ",")
		}
	})
	c.note("%s joins at %s", s.name, s.ip)
	go c.supervise(s)
	return s
}

func (c *cluster) launch(s *server) *exec.Cmd {
	args := []string{s.program, "server", "--data-dir", s.dir + "/data", "--region", s.region, "--zone", s.zone, "--join", s.join,
		"--listen", s.ip + ":7400", "--http", s.ip + ":7480", "--resp", s.ip + ":6380", "--notice", c.Notice.String(),
		"--allow-faults", "--emulate-clock-error", s.clock.String(), "--insecure"}
	if c.TLS {
		args = append(args[:len(args)-1], "--credentials", c.dir+"/creds/server")
	}
	if c.Delays {
		args = append(args, "--emulate-rtt", "a-b=40,b-c=80,a-c=120", "--emulate-jitter", "5")
	}
	os.MkdirAll(s.dir+"/run", 0o755)
	log, _ := os.OpenFile(filepath.Join(c.dir, s.name+".log"), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o644)
	defer log.Close()
	cmd := s.command(args...)
	cmd.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	cmd.Env, cmd.Stdout, cmd.Stderr = append(os.Environ(), "RUNTIME_DIRECTORY="+s.dir+"/run", "GOMAXPROCS=2", fmt.Sprint("THESEUS_EAGER_TOMBSTONE_GC=", c.Eager)), log, log
	if err := cmd.Start(); err != nil {
		panic(err)
	}
	s.process, s.killed, s.termed = cmd.Process, false, false
	return cmd
}

func (c *cluster) supervise(s *server) {
	for done := false; !done; time.Sleep(10 * time.Millisecond) {
		var cmd *exec.Cmd
		c.locked(func() {
			if done = s.doomed; !done && s.holds == 0 {
				cmd = c.launch(s)
			}
		})
		if cmd == nil {
			continue
		}
		cmd.Wait()
		code, expected := cmd.ProcessState.ExitCode(), false
		c.locked(func() {
			done = code == 0 && s.termed
			s.process, expected = nil, done || s.killed || code == 75
		})
		if done {
			c.note("%s has drained, and is wiped", s.name)
			if c.count("drain", 1); c.Lasting != "" && time.Now().Before(c.calmAt) {
				c.count("lasting", 1)
			}
		} else if !expected {
			c.broken("exit", "%s ended by itself: %v", s.name, cmd.ProcessState)
			time.Sleep(time.Second)
		}
	}
	s.volume.destroy()
	os.RemoveAll(s.dir)
	if rand.IntN(2) == 0 {
		shell("ip link set %s down", s.link) // silent, where otherwise it refuses
	}
	c.locked(func() {
		c.servers = slices.DeleteFunc(c.servers, func(o *server) bool { return o == s })
		c.spare[s.region] = append(c.spare[s.region], s.machine)
		c.publish()
	})
	close(s.gone)
}

func (c *cluster) signal(s *server, sig syscall.Signal) {
	c.locked(func() {
		if s.process != nil {
			s.killed = s.killed || sig == syscall.SIGKILL
			s.process.Signal(sig)
		}
	})
}

// kill keeps a server down until release.
func (c *cluster) kill(s *server)    { c.locked(func() { s.holds++ }); c.signal(s, syscall.SIGKILL) }
func (c *cluster) release(s *server) { c.locked(func() { s.holds-- }) }

// ask sends SIGTERM or SIGUSR1, but only to a process that is far enough on to handle it.
func (c *cluster) ask(s *server, sig syscall.Signal) {
	var p *os.Process
	c.locked(func() { p = s.process })
	if p != nil && c.status(s).Cluster != "" {
		c.locked(func() {
			if s.process == p && !s.termed {
				s.termed = sig == syscall.SIGTERM
				p.Signal(sig)
			}
		})
	}
}

// drain returns once the server has exited 0, or the faults have been over for too long.
func (c *cluster) drain(s *server) {
	for began, late := time.Now(), false; ; {
		c.ask(s, syscall.SIGTERM)
		select {
		case <-s.gone:
			return
		case <-time.After(200 * time.Millisecond):
		}
		if c.Lasting != "" && c.Overlap == 1 && !late && time.Since(began) > time.Minute && time.Now().Before(c.calmAt) {
			late = true
			c.broken("lasting", "%s has not drained in a minute, though every shard has a majority: %s", s.name, c.explain())
		}
		if time.Since(began) > *patience && time.Since(c.calmAt) > *patience {
			c.broken("drain", "%s has not drained, %v after the last fault: %s", s.name, *patience, c.explain())
			return
		}
	}
}

func (c *cluster) admin(s *server, method, path string) []byte {
	ctx, cancel := context.WithTimeout(context.Background(), 2*time.Second)
	defer cancel()
	_, body, _ := c.request(ctx, s, method, path, nil, nil)
	return body
}

func (c *cluster) status(s *server) (st client.Status) {
	json.Unmarshal(c.admin(s, http.MethodGet, "/v1/status"), &st)
	return st
}

// settled reports whether every server says so, and knows exactly the servers that exist.
func (c *cluster) settled() bool {
	all := c.all()
	return !slices.ContainsFunc(all, func(s *server) bool {
		st := c.status(s)
		return !st.Settled || st.Self.State != "live" || len(st.Servers) != len(all)
	})
}

// forgotten reports whether every server says that all copies are complete, and that none is on the server with this id.
func (c *cluster) forgotten(id string) bool {
	return !slices.ContainsFunc(c.all(), func(s *server) bool {
		st := c.status(s)
		return !st.CopiesComplete || st.Moving > 0 || slices.ContainsFunc(st.Servers, func(o client.ServerStatus) bool { return o.ID == id && o.Shards > 0 })
	})
}

// explain saves every server's status, and sums them up.
func (c *cluster) explain() string {
	var lines []string
	for _, s := range c.all() {
		st := c.status(s)
		text, _ := json.Marshal(st)
		os.WriteFile(filepath.Join(c.dir, s.name+".status.json"), text, 0o644)
		lines = append(lines, fmt.Sprintf("%s is %q, sees %d servers, %d shards moving, %d degraded, %d lost",
			s.name, st.Self.State, len(st.Servers), st.Moving, len(st.Degraded), len(st.Lost)))
	}
	return "\n    " + strings.Join(lines, "\n    ")
}

func (c *cluster) stop() {
	for _, s := range c.all() {
		c.locked(func() { s.doomed = true })
		c.kill(s)
		<-s.gone
	}
	logs, _ := filepath.Glob(c.dir + "/*.log")
	for _, name := range logs {
		text, _ := os.ReadFile(name)
		for _, sign := range []string{"panic", "fatal error", "DATA RACE", "set-aside"} {
			if at := bytes.Index(text, []byte(sign)); at >= 0 && (sign != "set-aside" || !c.hurtsDisks()) {
				c.broken("exit", "%s: %s", filepath.Base(name), text[at:min(at+300, len(text))])
			}
		}
	}
	c.count("exit", len(logs))
}
