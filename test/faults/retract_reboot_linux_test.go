package faults

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/lab/cluster"
)

// A write reaches one disk, is never acknowledged, and is damaged there. All three servers reboot, and no disk goes back.
func TestADamagedWriteThatNobodyElseHadIsRebuiltAfterAPowerCut(t *testing.T) {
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
	must(t, rewrite(func(b []byte) []byte {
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
	for _, s := range c.Servers() {
		c.awaitKey(s, string(lone))
	}
}
