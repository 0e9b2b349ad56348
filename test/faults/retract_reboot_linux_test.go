package faults

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/lab/cluster"
	"github.com/theseus-mem/theseus/internal/lab/testutil/openbug"
)

// A write reaches one disk, is never acknowledged, and is damaged there. All three servers reboot, and no disk goes back.
func TestADamagedWriteThatNobodyElseHadIsRetractedAfterAPowerCut(t *testing.T) {
	bug := openbug.Expect(t, "lone-damaged-write-after-power-cut")
	witnesses := t.TempDir()
	c := start(t, cluster.Options{Shards: 2, RTT: farObserver, Env: []string{"RUNTIME_DIRECTORY=" + witnesses}})
	acceptor, far, writer := c.Servers()[0], c.Servers()[1], c.Servers()[2]
	c.putKeyAt(writer, "acknowledged")
	c.awaitEqualCopies([]string{"k"})
	time.Sleep(2500 * time.Millisecond) // so that each disk has its peers' addresses
	far.Kill()
	lone := incompressible()
	if !c.putOnOne(writer, acceptor, map[string][]byte{"k": lone}) {
		t.Skip("the writer never made its offer")
	}
	c.spoilValues(acceptor, lone)
	files, _ := filepath.Glob(filepath.Join(witnesses, "*"))
	for _, file := range files {
		must(t, os.RemoveAll(file))
	}
	c.boot(far, writer, acceptor)
	var err error
	for end := time.Now().Add(20 * time.Second); time.Now().Before(end); time.Sleep(time.Second) {
		var got string
		if got, err = c.readKeyAt(writer); err == nil {
			if got != "acknowledged" {
				t.Errorf("read %.20q", got)
			}
			return
		}
	}
	bug.Errorf("the acknowledged value can't be read: %v", err)
}
