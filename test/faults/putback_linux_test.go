package faults

import (
	"encoding/json"
	"errors"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/lab/cluster"
)

// Writes reach one disk, are never acknowledged, and are damaged there. All three servers reboot.
// The operator runs the commands that status prints, one of them after a client has written its object. One object had no earlier value.
func TestStatusNamesAnUnreadableObjectAndPutsItsValueBack(t *testing.T) {
	if !*full {
		t.Skip("needs -full")
	}
	t.Parallel()
	const odd, rewritten, created = "-a b/$(id)'\n\x00{x}", "rewritten", "created"
	const exitNotFound, exitCondition = 2, 7
	witnesses := t.TempDir()
	c := start(t, cluster.Options{Shards: 2, RTT: farObserver, Env: []string{"RUNTIME_DIRECTORY=" + witnesses}})
	acceptor, far, writer := c.Servers()[0], c.Servers()[1], c.Servers()[2]
	lone, db := map[string][]byte{odd: incompressible(), rewritten: incompressible()}, c.pinned(writer)
	for name := range lone {
		_, err := db.Put(bounded(t), name, []byte("acknowledged"), client.TTL(time.Hour))
		must(t, err)
	}
	before, err := db.Get(bounded(t), odd)
	must(t, err)
	c.awaitEqualCopies([]string{odd, rewritten})
	time.Sleep(2500 * time.Millisecond) // so that each disk has its peers' addresses
	far.Kill()
	lone[created] = incompressible()
	if !c.putOnOne(writer, acceptor, lone) {
		t.Skip("the writer never made its offers")
	}
	c.spoilValues(acceptor, lone[odd], lone[rewritten], lone[created])
	must(t, os.RemoveAll(witnesses)) // as a reboot would
	must(t, os.MkdirAll(witnesses, 0o700))
	c.boot(far, writer, acceptor)
	c.awaitCaughtUp(far, writer, acceptor)

	commands := map[string][]string{}
	eventually(t, "status to name the objects", func() error {
		out, _ := theseus(t, "", "status", "--json", "--addr", far.Address)
		var status struct {
			Objects []struct {
				Name    string
				PutBack string `json:"put_back"`
			} `json:"unreadable_objects"`
		}
		if err := json.Unmarshal([]byte(out), &status); err != nil || len(status.Objects) != len(lone) {
			return errors.New(out)
		}
		for _, o := range status.Objects {
			commands[o.Name] = strings.Fields(o.PutBack)[1:]
		}
		return nil
	})
	said := c.operate(0, "status")
	if t.Log(said); !strings.Contains(said, strings.Join(commands[odd], " ")) || strings.Contains(said, odd) {
		t.Errorf("the text lacks the command, or has the name unquoted")
	}

	db = c.pinned(far)
	_, err = db.Put(bounded(t), rewritten, []byte("later"))
	must(t, err)
	if said := c.operate(exitCondition, commands[rewritten]...); !strings.Contains(said, "nothing was changed") {
		t.Errorf("a refusal says only: %s", said)
	}
	if said := c.operate(exitNotFound, commands[created]...); !strings.Contains(said, "write or delete the object") {
		t.Errorf("with no saved value, the command says only: %s", said)
	}
	must(t, db.Delete(bounded(t), created))
	t.Log(c.operate(0, commands[odd]...))
	c.operate(exitCondition, commands[odd]...)
	if o, err := db.Get(bounded(t), rewritten); string(o.Value) != "later" {
		t.Errorf("the later write has become %.20q, %v", o.Value, err)
	}
	if o, err := db.Get(bounded(t), odd); string(o.Value) != "acknowledged" || o.Expires.Sub(before.Expires).Abs() > time.Second {
		t.Errorf("the object has %.20q until %v, %v", o.Value, o.Expires, err)
	}
	eventually(t, "the data to be safe", func() error {
		if out := c.operate(0, "status"); !strings.Contains(out, "The data is safe") {
			return errors.New(out)
		}
		return nil
	})
}
