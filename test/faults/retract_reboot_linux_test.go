package faults

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/lab/cluster"
)

// A write reaches one disk, is never acknowledged, and is damaged there. All three servers reboot, and no disk goes back.
func TestADamagedWriteThatNobodyElseHadIsRebuiltAfterAPowerCut(t *testing.T) {
	c, lone := eraseLoneWriteInAPowerCut(t, rewrite)
	for _, s := range c.Servers() {
		c.awaitKey(s, string(lone))
	}
}

// Nobody can tell whether that write was acknowledged, so reads wait for an operator.
func TestALoneWriteThatIsDamagedWithItsParityWaitsForItsPutBack(t *testing.T) {
	c, _ := eraseLoneWriteInAPowerCut(t, damage)
	address := c.Servers()[0].Address
	var command string
	eventually(t, "status to print a put-back", func() error {
		for _, s := range c.Servers() {
			if got, err := c.readKeyAt(s); err == nil || errors.Is(err, client.ErrNotFound) {
				t.Fatalf("a read gives %.40q (%v), though a later write may have been acknowledged", got, err)
			}
		}
		out, _ := theseus(t, "", "status", "--addr", address)
		if command = regexp.MustCompile(`put-back k .+`).FindString(out); command == "" {
			return errors.New(out)
		}
		return nil
	})
	eventually(t, "the put-back", func() error {
		if out, code := theseus(t, "", append(strings.Fields(command), "--addr", address)...); code != 0 {
			return errors.New(out)
		} else if !strings.Contains(out, "lost+found/k.") {
			t.Errorf("it names no saved value: %s", out)
		}
		return nil
	})
	for _, s := range c.Servers() {
		c.awaitKey(s, "acknowledged")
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
