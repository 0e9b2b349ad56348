package outside

import (
	"bytes"
	"context"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"time"
)

// watchSegments shows that the run has reached what cargo is for. Its result stops it, and counts.
func (c *cluster) watchSegments() func() int {
	ctx, stop := context.WithCancel(c.t.Context())
	count := make(chan int, 1)
	go func() {
		seen := map[string]bool{}
		for rest(ctx, 200*time.Millisecond) {
			paths, _ := filepath.Glob(filepath.Join(c.dir, "*/*/*.log")) // the pattern is sound
			for _, path := range paths {
				seen[path] = true
			}
		}
		count <- len(seen)
	}()
	return func() int { stop(); return <-count }
}

// checkUndamaged finds a server that spoilt its own disk, which repair would
// otherwise hide. No fault here damages one.
func (c *cluster) checkUndamaged() {
	logs, _ := filepath.Glob(filepath.Join(c.dir, "*.log")) // the pattern is sound
	for _, path := range logs {
		if log, err := os.ReadFile(path); err != nil || bytes.Contains(log, []byte("the stored data is damaged")) {
			c.t.Errorf("%s tells of a damaged disk, or can't be read: %v", path, err)
		}
	}
}

// offline changes a server's disk while nothing can start it.
func (c *chaos) offline(s *server, change func()) {
	c.power.Lock()
	defer c.power.Unlock()
	s.kill()
	change()
	s.start()
}

func (c *chaos) emptyDisk(s *server, _ *rand.Rand) {
	c.offline(s, func() { s.check(os.RemoveAll(s.disk())) })
}

// snapshot copies a server's disk, lets the server run on, and calls use once
// all its peers have been up for long enough to have seen that.
func (c *chaos) snapshot(s *server, r *rand.Rand, use func(copied string)) {
	copied := s.disk() + ".copy"
	c.await(s.name+" to make its folder", func() bool { // it may have only just been started
		_, err := os.Stat(s.disk())
		return err == nil
	})
	c.observers.RLock()
	c.offline(s, func() { s.check(os.CopyFS(copied, os.DirFS(s.disk()))) })
	c.observers.RUnlock()
	time.Sleep(between(r, 0, 3000))
	c.observers.Lock()
	defer c.observers.Unlock()
	c.awaitReady()
	time.Sleep(3 * time.Second)
	c.note("%s: its old disk starts", s.name)
	use(copied)
	c.awaitReady()
	time.Sleep(2 * time.Second)
}

func (c *chaos) awaitReady() {
	for _, s := range c.all() {
		c.await(s.name+" to be ready", func() bool { return s.ask(http.MethodGet, "/readyz", "", nil) })
	}
}

func (c *chaos) rollBack(s *server, r *rand.Rand) {
	c.snapshot(s, r, func(copied string) {
		c.offline(s, func() {
			s.check(os.RemoveAll(s.disk()))
			s.check(os.Rename(copied, s.disk()))
		})
	})
}

// twin starts a copy of a disk at another address, and leaves both running.
func (c *chaos) twin(s *server, r *rand.Rand) {
	c.snapshot(s, r, func(copied string) {
		twin := c.add(s.region)
		defer twin.release()
		s.check(os.Rename(copied, twin.disk()))
		if r.IntN(2) == 0 { // neither is behind the other
			c.offline(s, func() {
				s.check(os.RemoveAll(twin.disk()))
				s.check(os.CopyFS(twin.disk(), os.DirFS(s.disk())))
			})
		}
		twin.start()
	})
}

// damage flips bits in a file of a server's store, or cuts the file short, zeroes a page of it, or deletes it.
// That may roll the disk back, so all its peers must be up.
func (c *chaos) damage(s *server, r *rand.Rand) {
	c.observers.Lock()
	defer c.observers.Unlock()
	c.awaitReady()
	time.Sleep(3 * time.Second)
	c.offline(s, func() {
		paths, _ := filepath.Glob(filepath.Join(s.disk(), "*", []string{"*.log", "*.log", "*.index"}[r.IntN(3)])) // the pattern is sound
		for _, i := range r.Perm(len(paths))[:min(len(paths), 1+r.IntN(2))] {
			data, err := os.ReadFile(paths[i])
			s.check(err)
			how, from := r.IntN(4), r.IntN(len(data)+1)
			c.note("%s: damage of kind %d at %d of %d bytes", paths[i], how, from, len(data))
			switch how {
			case 0:
				s.check(os.Remove(paths[i]))
				continue
			case 1:
				data = data[:from]
			case 2:
				clear(data[from:min(from+4096, len(data))])
			default:
				for range min(len(data), 3) {
					data[r.IntN(len(data))] ^= 1
				}
			}
			s.check(os.WriteFile(paths[i], data, 0o600))
		}
	})
	c.awaitReady()
	time.Sleep(2 * time.Second)
}
