package faults

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/theseus-mem/theseus/internal/lab/cluster"
	"github.com/theseus-mem/theseus/internal/store"
)

// lastCopyIsSetAside leaves one stopped server, whose set-aside disk has the only copy of the objects.
func lastCopyIsSetAside(t *testing.T) (c testCluster, survivor *cluster.Server, names []string) {
	c = start(t, cluster.Options{Shards: 4})
	survivor = c.Servers()[0]
	db := c.pinned(survivor)
	for i := range 20 {
		names = append(names, fmt.Sprint("precious/", i))
		_, err := db.Put(bounded(t), names[i], []byte("acknowledged"))
		must(t, err)
	}
	c.awaitEqualCopies(names)
	c.killOnceSynced(survivor)
	for _, s := range c.Servers()[1:] {
		must(t, s.Remove())
	}
	must(t, store.SetAside(store.Options{Dir: survivor.DataDir}))
	return c, survivor, names
}

// awaitVerdict repeats `status SERVER` until it says a text, and returns its exit status.
func awaitVerdict(t *testing.T, at *cluster.Server, server, text string) (code int) {
	t.Helper()
	eventually(t, "status to say: "+text, func() error {
		var out string
		if out, code = theseus(t, "", "status", server, "--addr", at.Address); !strings.Contains(out, text) {
			return errors.New(out)
		}
		return nil
	})
	return code
}

func TestAClusterIsRecoveredFromItsLastSetAsideDisk(t *testing.T) {
	t.Parallel()
	for _, hasty := range sized([]bool{true}, []bool{true, false}) {
		c, survivor, names := lastCopyIsSetAside(t)
		c.boot(survivor)
		c.add("b")
		other := c.add("c")
		if hasty {
			eventually(t, "the three to meet", func() error {
				if status, err := other.Status(t.Context()); err != nil || len(status.Servers) < 3 {
					return fmt.Errorf("%d servers, %v", len(status.Servers), err)
				}
				return nil
			})
			if out, code := theseus(t, "", "init", "--shards", "4", "--addr", other.Address); code == 0 {
				t.Fatalf("init made another cluster beside the last copy: %s", out)
			}
		}
		eventually(t, "a recovery", func() error {
			out, _ := theseus(t, "", "recover", "--addr", other.Address)
			ids := regexp.MustCompile(`theseus recover --accept-data-loss (\S+)`).FindStringSubmatch(out)
			if ids == nil {
				return errors.New(out)
			}
			if out, code := theseus(t, "", "recover", "--accept-data-loss", ids[1], "--addr", other.Address); code != 0 {
				return errors.New(out)
			}
			return nil
		})
		c.settle()
		db := c.pinned(other)
		for _, name := range names {
			if o, err := db.Get(bounded(t), name); string(o.Value) != "acknowledged" {
				t.Fatalf("%s is %q, %v", name, o.Value, err)
			}
		}
		must(t, c.CloseKeepingLogs())
	}
}

func TestAnotherClustersSetAsideDiskIsKept(t *testing.T) {
	t.Parallel()
	_, survivor, _ := lastCopyIsSetAside(t)
	c := start(t, cluster.Options{Shards: 4})
	s := c.addOn("a", func(s *cluster.Server) { must(t, os.Rename(survivor.DataDir, s.DataDir)) })
	c.settle()
	must(t, c.pinned(s).Drain(bounded(t), s.ID()))
	eventually(t, "the server to hand its shards over", func() error {
		status, err := s.Status(t.Context())
		if !s.Running() {
			t.Fatalf("the drain ended\n%s", s.LogTail())
		} else if err == nil && (status.Self.Copies > 0 || status.Self.State != "leaving") {
			return errors.New("it has some")
		} else if err == nil && status.Self.SetAside != 1 {
			t.Fatal("the server has no more need of the other cluster's last copy")
		}
		return err
	})
	s.ExpectExit()
	must(t, os.Rename(filepath.Join(s.DataDir, "set-aside"), filepath.Join(t.TempDir(), "kept")))
	if c.awaitExit(s); s.Process().ExitCode() != 0 {
		t.Errorf("the drain failed\n%s", s.LogTail())
	}
}

// onlyTheHolderCanRead leaves an acknowledged value on two disks, and damages it on one. The other's server is stopped.
func onlyTheHolderCanRead(t *testing.T) (c testCluster, holder *cluster.Server, holderID string, value []byte) {
	if !*full {
		t.Skip("needs -full, as a handover waits 30 s for the value")
	}
	t.Parallel()
	c = start(t, cluster.Options{Shards: 2, RTT: nearRegions})
	damaged, holder, laggard := c.Servers()[0], c.Servers()[1], c.Servers()[2]
	db, holderID, value := c.pinned(damaged), holder.ID(), incompressible()
	laggard.Kill()
	_, err := db.Put(bounded(t), "precious", value)
	must(t, err)
	holder.Kill()
	damaged.Kill()
	c.spoilValues(damaged, value)
	c.boot(damaged, laggard)
	return c, holder, holderID, value
}

func (c testCluster) awaitPrecious(value []byte) {
	db := dial(c.t, c.Target())
	eventually(c.t, "the value to be handed back", func() error {
		o, err := db.Get(c.t.Context(), "precious")
		if err == nil && !bytes.Equal(o.Value, value) {
			c.t.Fatalf("the object has a wrong value, of %d bytes", len(o.Value))
		}
		return err
	})
}

func TestTheOnlyReadableValueIsNotClearedForWiping(t *testing.T) {
	c, holder, id, value := onlyTheHolderCanRead(t)
	newcomer := c.add(holder.Region)
	c.settle()
	if code := awaitVerdict(t, newcomer, id, "no shard names it, but server"); code != exitKeepDisk {
		t.Errorf("status exits %d", code)
	}
	if out, _ := theseus(t, "", "status", "--addr", newcomer.Address); strings.Contains(out, "data is safe") {
		t.Errorf("status says: %s", out)
	}
	c.boot(holder)
	c.awaitPrecious(value)
}

func TestASetAsideDiskHandsBackTheOnlyReadableValue(t *testing.T) {
	c, holder, _, value := onlyTheHolderCanRead(t)
	must(t, store.SetAside(store.Options{Dir: holder.DataDir}))
	c.boot(holder)
	c.settle()
	c.awaitPrecious(value)
	eventually(t, "the disk to be of no more use", func() error {
		status, err := holder.Status(t.Context())
		if err == nil && status.Self.SetAside > 0 {
			return errors.New("it is needed")
		}
		return err
	})
}

func TestOnlyItsOwnClusterClearsADiskForWiping(t *testing.T) {
	t.Parallel()
	c, other := start(t, cluster.Options{Servers: 4, Shards: 4}), start(t, cluster.Options{Shards: 4}).Servers()[0]
	leaver, stayer := c.in("a")[0], c.in("b")[0]
	id := leaver.ID()
	c.operate(exitKeepDisk, "status", leaver.DataDir)
	if exit := leaver.Terminate(waitLimit); exit.Code != 0 {
		t.Fatalf("the drain ended with %+v", exit)
	}
	awaitVerdict(t, stayer, leaver.DataDir, "can be wiped")
	for _, ask := range []struct {
		at           *cluster.Server
		server, text string
	}{
		{stayer, "0123456789abcdef", "remembers it"}, {other, id, "remembers it"}, {other, leaver.DataDir, "belongs to cluster"},
	} {
		if code := awaitVerdict(t, ask.at, ask.server, ask.text); code != exitKeepDisk {
			t.Errorf("status %s exits %d", ask.server, code)
		}
	}
}
