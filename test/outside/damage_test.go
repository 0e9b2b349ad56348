package outside

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"syscall"
	"testing"
	"time"
)

// TestDamagedValuesCostNoShard flips bits in one server's stored values. Another
// server then dies, so that re-replication reads them. For odd seeds the damaged
// server is drained and wiped first, and its exit status has to be true.
func TestDamagedValuesCostNoShard(t *testing.T) {
	needLong(t)
	eachSeed(t, func(t *testing.T, r *rand.Rand, sh shape) {
		sh.servers = 6
		c := startCluster(t, evidence(t), sh)
		l := startLoad(t, c.site)
		l.startAtomics()
		l.watchPlaces()
		storm := newChaos(c, l)
		time.Sleep(8 * time.Second)
		members := c.membersOf(l, l.cargo(0), r)
		damaged, id := members[0], members[0].id()
		storm.restart(damaged, r) // which makes a checkpoint
		storm.awaitReady()
		c.await("the cluster to settle", c.settled)
		c.await("a value to damage", func() bool { return damaged.damageValues(r, 40) > 0 })
		if sh.seed%2 == 1 {
			storm.note("%s: damaged, and drains", damaged.name)
			storm.replace(damaged, between(r, 0, 3000))
		}
		for _, s := range members[1 : 1+sh.replicas/2] {
			storm.note("%s: killed", s.name)
			s.signal(syscall.SIGKILL)
		}
		for _, s := range members[1 : 1+sh.replicas/2] {
			storm.succeed(s, 0)
		}
		if !c.await("every shard to have all its copies", c.settled) {
			t.FailNow()
		}
		l.finishInto(c.dir)
		if sh.seed%2 == 0 && damaged.id() != id {
			t.Errorf("%s gave up its whole disk for a few values", damaged.name)
		}
	})
}

// damageValues flips a bit in up to n stored values in each file, and returns how many it flipped.
func (s *server) damageValues(r *rand.Rand, n int) (flipped int) {
	inValue := regexp.MustCompile(`/cargo/\d+[^\d\x00]`)             // beside a tag, a name is followed by a zero
	paths, _ := filepath.Glob(filepath.Join(s.disk(), "*", "*.log")) // the pattern is sound
	for _, path := range paths {
		data, _ := os.ReadFile(path) // the server may have just deleted it
		file, err := os.OpenFile(path, os.O_WRONLY, 0)
		if err != nil {
			continue
		}
		for range n {
			from := r.IntN(len(data) + 1)
			if found := inValue.FindIndex(data[from:]); found != nil {
				_, err := file.WriteAt([]byte{data[from+found[0]] ^ 1}, int64(from+found[0]))
				s.check(err)
				flipped++
			}
		}
		file.Close()
	}
	return flipped
}
