package outside

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"time"
)

// TestAnUpgradeThatLosesTheVoteFiles is an upgrade as on Kubernetes. Nothing vouches for
// any disk, so each server must catch up from members that still run the older build.
func TestAnUpgradeThatLosesTheVoteFiles(t *testing.T) {
	if *older == "" {
		t.Skip("needs -from")
	}
	eachSeed(t, func(t *testing.T, _ *rand.Rand, sh shape) {
		memory := t.TempDir()
		sh.older, sh.env = *older, []string{"RUNTIME_DIRECTORY=" + memory}
		c := startCluster(t, evidence(t), sh)
		l := startLoad(t, c.site)
		storm := newChaos(c, l)
		time.Sleep(3 * time.Second)
		files, _ := filepath.Glob(filepath.Join(memory, "*")) // the pattern is sound
		for _, file := range files {
			c.all()[0].check(os.Remove(file))
		}
		c.upgrading.Store(100)
		began := l.now()
		storm.restartAll()
		l.checkUnnoticed(began)
		storm.finish(l)
	})
}
