package faults

import (
	"bytes"
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/lab/cluster"
	"github.com/theseus-mem/theseus/internal/lab/history"
)

func TestAMistypedRegionFoundsAndJoinsNothing(t *testing.T) {
	t.Parallel()
	c := empty(t, cluster.Options{Shards: 8})
	a, typo := c.add("a"), c.add("A")
	c.add("b")
	c.add("c")
	eventually(t, "the founders to meet", func() error {
		status, err := c.pinned(a).Status(bounded(t))
		if err == nil && len(status.Servers) < 4 {
			err = fmt.Errorf("%d have met", len(status.Servers))
		}
		return err
	})
	refused(t, `"A" and "a" differ only in case`, "", "init", "--addr", a.Address)
	typo.Kill()
	typo.Region = "a"
	c.boot(typo)
	eventually(t, "init, once gossip has the corrected name", func() error { return c.Init(bounded(t)) })

	join := func(dir, region string) []string {
		return []string{"server", "--data-dir", dir, "--region", region, "--listen", "127.0.0.1:0", "--join", a.Address}
	}
	dir := t.TempDir()
	refused(t, "Windows line endings", "", join(dir, "b\r")...)
	for range 2 { // the second time, it has a disk under that name
		refused(t, `from "b", the region of server`, "", join(dir, "B")...)
	}
	member := c.in("b")[0]
	c.add("b")
	c.settle()
	member.Kill()
	refused(t, `from "b", the region of server`, "", join(member.DataDir, "B")...)
}

func TestAMistypedRegionIsRefusedWhileTheRealOneIsDark(t *testing.T) {
	t.Parallel()
	c := empty(t, cluster.Options{Shards: 8})
	a, b := c.add("a"), c.add("b")
	c.add("c")
	must(t, c.Init(bounded(t)))
	c.settle()
	b.Kill()
	for _, s := range []*cluster.Server{a, c.in("c")[0]} {
		eventually(t, "gossip to give the region up", func() error {
			status, err := c.pinned(s).Status(bounded(t))
			if err == nil && slices.ContainsFunc(status.Servers, func(s client.ServerStatus) bool { return s.Region == "b" && s.State != api.Dead }) {
				err = fmt.Errorf("it lists %+v", status.Servers)
			}
			return err
		})
	}
	dir := t.TempDir()
	for range 2 { // the second time, it has a disk under that name
		refused(t, `from "b", the region of server`, "", "server", "--data-dir", dir, "--region", "B", "--listen", "127.0.0.1:0", "--join", a.Address)
	}
	successor := c.add("b")
	eventually(t, "the right name to be let in", func() error { _, err := c.pinned(successor).Put(bounded(t), "k", nil); return err })
}

func TestAMistypedRegionIsRefusedByServersThatStartedInTheDark(t *testing.T) {
	t.Parallel()
	c := empty(t, cluster.Options{Shards: 8})
	a, b, other := c.add("a"), c.add("b"), c.add("c")
	must(t, c.Init(bounded(t)))
	c.settle()
	for _, s := range []*cluster.Server{b, a, other} {
		s.Kill()
	}
	must(t, a.Start(bounded(t)))
	must(t, other.Start(bounded(t)))
	eventually(t, "the two regions to serve", func() error { _, err := c.pinned(a).Put(bounded(t), "k", nil); return err })
	refused(t, `from "b", the region of server`, "", "server", "--data-dir", t.TempDir(), "--region", "B", "--listen", "127.0.0.1:0", "--join", a.Address)
}

// relabel makes a stopped server's disk one that an earlier release made under the given name.
func relabel(t *testing.T, s *cluster.Server, region string) {
	path := filepath.Join(s.DataDir, "theseus.id")
	text, err := os.ReadFile(path)
	must(t, err)
	body, _, _ := bytes.Cut(text, []byte("region "))
	body = fmt.Appendf(body, "region %q\n", region)
	must(t, os.WriteFile(path, fmt.Appendf(body, "checksum %08x\n", crc32.Checksum(body, crc32.MakeTable(crc32.Castagnoli))), 0o600))
	s.Region = region
}

func TestADiskWithAMistypedRegionOpensAndCanBeCorrected(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"a\r", "A"} {
		c := empty(t, cluster.Options{Shards: 32})
		a, typo := c.add("a"), c.add("x")
		c.add("b")
		c.add("c")
		must(t, c.Init(bounded(t)))
		record, id := newRecord(t, 64), typo.ID()
		record.insist(c.pinned(a), history.Put, span(0, 64)...)
		awaitStatus := func(says, never string) {
			eventually(t, "status to say "+says, func() error {
				if out, _ := theseus(t, "", "status", "--addr", a.Address); !strings.Contains(out, says) || strings.Contains(out, never) {
					return fmt.Errorf("it says:\n%s", out)
				}
				return nil
			})
		}

		typo.Kill()
		relabel(t, typo, name)
		c.boot(typo)
		c.settle()
		awaitStatus("are probably one, mistyped", "The data is safe")
		awaitStatus("Would not survive the loss of a region", "The data is safe")

		typo.Kill()
		typo.Region = "a"
		c.boot(typo)
		awaitStatus("The data is safe. Settled", "Would not survive")
		if typo.ID() != id {
			t.Errorf("the server of %q has lost its disk", name)
		}
		a.Kill()
		typo.Kill()
		record.readBack(c.pinned(c.in("b")[0]))
		record.check()
		must(t, c.Close())
	}
}
