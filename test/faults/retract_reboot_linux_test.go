package faults

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/lab/cluster"
	"github.com/theseus-mem/theseus/internal/lab/testutil/openbug"
)

// A write reaches one disk, is never acknowledged, and is damaged there. All three servers reboot, and no disk goes back.
func TestADamagedWriteThatNobodyElseHadIsRebuiltAfterAPowerCut(t *testing.T) {
	c, lone := eraseLoneWriteInAPowerCut(t, rewrite)
	for _, s := range c.Servers() {
		c.awaitKey(s, string(lone))
	}
}

func TestALoneWriteThatIsDamagedWithItsParityStopsNoRead(t *testing.T) {
	bug := openbug.Expect(t, "lone-write-damaged-beyond-parity")
	c, lone := eraseLoneWriteInAPowerCut(t, damage)
	for began := time.Now(); ; time.Sleep(50 * time.Millisecond) {
		got, err := c.readKeyAt(c.Servers()[0])
		if err == nil && got != "acknowledged" && got != string(lone) {
			t.Fatalf("read %q", got)
		} else if err == nil {
			return
		} else if time.Since(began) > 30*time.Second {
			bug.Errorf("the acknowledged value can't be read: %v", err)
			return
		}
	}
}

// eraseLoneWriteInAPowerCut returns the value that was erased.
func eraseLoneWriteInAPowerCut(t *testing.T, change func(func([]byte) []byte, ...string) func(*cluster.Server) error) (testCluster, []byte) {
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
	c.boot(acceptor) // after which the write's commit can't pass for a torn one
	acceptor.Kill()
	erased := 0
	must(t, change(func(b []byte) []byte {
		erased += bytes.Count(b, lone)
		return bytes.ReplaceAll(b, lone, make([]byte, len(lone)))
	}, segments)(acceptor))
	if erased == 0 {
		t.Fatal("the value is not in the acceptor's log")
	}
	files, _ := filepath.Glob(filepath.Join(witnesses, "*"))
	for _, file := range files {
		must(t, os.RemoveAll(file))
	}
	c.boot(far, writer, acceptor)
	return c, lone
}
