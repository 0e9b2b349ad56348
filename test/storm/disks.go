//go:build linux

package main

import (
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"
)

// Faults of one disk at a time. Each holds a slot of losses until the server's old id holds nothing.
var diskFaults = map[string]fault{"rot": (*chaos).rot, "olddisk": (*chaos).oldDisk, "losefile": (*chaos).loseFile,
	"powerloss": (*chaos).powerLoss, "oldstay": (*chaos).oldStay}

func (p plan) hurtsDisks() bool {
	return slices.ContainsFunc(p.Faults, func(f string) bool { return diskFaults[f] != nil })
}

func (c *chaos) onDisk(r *rand.Rand, f func(s *server)) {
	s := pick(r, c.all())
	id := c.status(s).Self.ID
	if id == "" || !take(c.losses) {
		return
	}
	if !c.claim(s) {
		<-c.losses
		return
	}
	f(s)
	// Whatever state the disk is in, it is then drained and replaced.
	c.add(s.region, false)
	c.drain(s)
	go func() {
		if await(time.Until(c.calmAt), func() bool { return c.forgotten(id) }) {
			<-c.losses
		}
	}()
}

// rot flips bits in the log of a running server, for some seconds.
func (c *chaos) rot(r *rand.Rand) {
	c.onDisk(r, func(s *server) {
		c.strike("rot", "%s", s.name)
		for end := time.Now().Add(between(r, 1000, 8000)); time.Now().Before(end); time.Sleep(50 * time.Millisecond) {
			files, _ := filepath.Glob(s.dir + "/data/theseus.db/*.log")
			if len(files) == 0 {
				continue
			}
			f, err := os.OpenFile(pick(r, files), os.O_RDWR, 0)
			if err != nil {
				continue
			}
			if info, _ := f.Stat(); info.Size() > 16384 {
				for range 300 {
					var b [1]byte
					at := r.Int64N(info.Size() - 8192)
					f.ReadAt(b[:], at)
					b[0] ^= 4
					f.WriteAt(b[:], at)
				}
			}
			f.Close()
		}
		if r.IntN(3) == 0 {
			c.note("%s is killed with its rot", s.name)
			c.signal(s, syscall.SIGKILL)
		}
		time.Sleep(between(r, 0, 3000))
	})
}

func (c *chaos) loseFile(r *rand.Rand) {
	c.onDisk(r, func(s *server) {
		c.kill(s)
		time.Sleep(300 * time.Millisecond)
		if files, _ := filepath.Glob(s.dir + "/data/theseus.db/*"); len(files) > 0 {
			name := pick(r, files)
			c.strike("losefile", "%s", name)
			if info, err := os.Stat(name); err == nil && r.IntN(2) == 0 {
				os.Truncate(name, r.Int64N(info.Size()+1))
			} else {
				os.Remove(name)
			}
		}
		c.release(s)
		time.Sleep(between(r, 3000, 9000))
	})
}

func (c *chaos) oldDisk(r *rand.Rand) {
	c.onDisk(r, func(s *server) {
		c.kill(s)
		time.Sleep(200 * time.Millisecond)
		exec.Command("cp", "-a", s.dir+"/data", s.dir+"/old").Run()
		c.release(s)
		time.Sleep(between(r, 4000, 9000))
		c.strike("olddisk", "%s", s.name)
		c.kill(s)
		time.Sleep(200 * time.Millisecond)
		os.RemoveAll(s.dir + "/data")
		os.Rename(s.dir+"/old", s.dir+"/data")
		c.release(s)
		time.Sleep(between(r, 3000, 9000))
	})
}

func (c *chaos) oldStay(r *rand.Rand)   { c.loseOne(r, false) }
func (c *chaos) powerLoss(r *rand.Rand) { c.loseOne(r, true) }

// loseOne gives one server an old, empty or damaged disk, perhaps while all reboot, and leaves it in service.
// It plays the operator: it runs the recover command only for that server's former id, and only if some server's status waits for it.
func (c *chaos) loseOne(r *rand.Rand, power bool) {
	s := pick(r, c.all())
	id := c.status(s).Self.ID
	if id == "" || !take(c.losses) {
		return
	}
	defer func() { <-c.losses }()
	if !c.claim(s) {
		return
	}
	defer c.locked(func() { s.draining = false })
	how := pick(r, []string{"old", "old", "old", "empty", "index"})
	if how == "old" {
		c.signal(s, syscall.SIGSTOP)
		time.Sleep(50 * time.Millisecond)
		exec.Command("cp", "-a", s.dir+"/data", s.dir+"/old").Run()
		c.signal(s, syscall.SIGCONT)
		time.Sleep(between(r, 0, pick(r, []int{100, 1500, 16000})))
	}
	all := []*server{s}
	if power {
		all = c.all()
	}
	c.strike("loseone "+how, "%s (%s), power %v", s.name, id, power)
	c.unplug(all...)
	time.Sleep(400 * time.Millisecond)
	switch how {
	case "index":
		files, _ := filepath.Glob(s.dir + "/data/theseus.db/*.index")
		for _, f := range files {
			if info, err := os.Stat(f); err == nil {
				os.Truncate(f, r.Int64N(info.Size()+1))
			}
		}
	default:
		os.RemoveAll(s.dir + "/data")
		os.Rename(s.dir+"/old", s.dir+"/data")
	}
	for _, i := range r.Perm(len(all)) {
		os.RemoveAll(all[i].dir + "/run")
		c.release(all[i])
		time.Sleep(between(r, 5, 300))
	}
	time.Sleep(3 * time.Second)
	await(*patience, func() bool {
		now := c.status(s)
		if now.Self.ID == id {
			return now.CopiesComplete && len(now.Waits) == 0
		}
		for _, o := range c.all() {
			for _, w := range c.status(o).Waits {
				if len(w.For) == 1 && w.For[0] == id && now.Self.ID != "" {
					out, err := c.giveUp(id)
					c.strike("recover", "%s: %v: %.200s", id, err, strings.ReplaceAll(string(out), "\n", " "))
					time.Sleep(time.Second)
					return false
				}
			}
		}
		return c.forgotten(id)
	})
}
