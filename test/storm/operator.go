//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/theseus-mem/theseus/client"
)

var advice = regexp.MustCompile(`this ends the wait: theseus recover --accept-data-loss (\S+)`)

// operate follows "A rebooted server waits" in docs/runbook.md, from the end of the faults. It runs the
// command that status prints once that has stood for 5 s, and names only servers whose disks are gone.
// No check allows for a loss afterwards.
func (c *cluster) operate(ctx context.Context) {
	time.Sleep(time.Until(c.calmAt))
	for last := ""; ctx.Err() == nil; time.Sleep(5 * time.Second) {
		out, _ := c.cli("status").Output()
		var ids string
		if found := advice.FindSubmatch(out); found != nil {
			ids = string(found[1])
		}
		exists := func(s *server) bool { return strings.Contains(ids, c.status(s).Self.ID) } // true too if it doesn't answer
		if ids != "" && ids == last && !slices.ContainsFunc(c.all(), exists) {
			out, err := c.giveUp(ids)
			c.note("the operator gives up %s: %v: %s", ids, err, out)
			c.count("waits that an operator ended", 1)
		}
		last = ids
	}
}

func (c *cluster) giveUp(ids string) ([]byte, error) {
	c.recovered.Store(true)
	return c.cli("recover", "--accept-data-loss", ids).CombinedOutput()
}

var heldBack = regexp.MustCompile(`theseus (put-back .*)`)

// releasePlaces runs the commands that status prints for places that a recovery has held back. No check allows for a loss afterwards.
func (c *cluster) releasePlaces() {
	await(*patience, func() bool {
		out, _ := c.cli("status").Output()
		commands := heldBack.FindAllSubmatch(out, -1)
		for _, command := range commands {
			out, err := c.cli(strings.Fields(string(command[1]))...).CombinedOutput()
			c.note("the operator runs %s: %v: %s", command[1], err, out)
			c.count("places that an operator released", 1)
		}
		return commands == nil
	})
}

// A backup counts as a read of every object, at some time between its start and its end.
type backup struct {
	dir        string
	start, end time.Duration
}

const mostBackups = 2

func (c *chaos) backUp() {
	n := c.backupsBegun.Add(1)
	if n > mostBackups {
		return
	}
	b := backup{dir: fmt.Sprint(c.dir, "/backup", n), start: c.now()}
	out, err := c.cli("backup", b.dir, "--wait", "20s").CombinedOutput()
	c.strike("backup", "%d: %v: %s", n, err, out)
	if b.end = c.now(); err == nil {
		c.locked(func() { c.backups = append(c.backups, b) })
	}
}

// readBackup restores a backup into a new cluster, and records what that has of the objects that never expire.
func (c *cluster) readBackup(b backup) {
	const address = "127.0.0.1:7400"
	dev := exec.Command(*binary, "dev", "--servers", "3", "--emulate-rtt", "")
	if err := dev.Start(); err != nil {
		panic(err)
	}
	defer dev.Wait()
	defer dev.Process.Signal(syscall.SIGINT)
	if !await(time.Minute, func() bool { return exec.Command(*binary, "list", "--addr", address).Run() == nil }) {
		panic("no cluster to restore into")
	}
	restore := []string{"restore", b.dir, "--addr", address, "--timeout", "30s"}
	if c.Clocks > 0 { // the backup's versions may be days ahead
		restore = append(restore, "--allow-lower-versions")
	}
	if out, err := exec.Command(*binary, restore...).CombinedOutput(); err != nil {
		c.broken("backup", "a finished backup can't be restored: %v: %s", err, out)
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	db, err := client.Dial(ctx, address)
	if err != nil {
		panic(err)
	}
	defer db.Close()
	for _, bank := range c.banks {
		bank.readAll(db.Space(c.space()), view{by: "backup", via: "all", start: b.start, end: b.end})
	}
	parallel(c.keys(), func(key string) {
		if kind, _, _ := strings.Cut(key, "/"); !slices.Contains([]string{"hot", "own", "still", "counter"}, kind) {
			return
		}
		o := &op{Client: "backup", Key: key, Kind: get, Via: "backup", Start: b.start, End: b.end, Outcome: ok}
		if object, err := db.Space(c.space()).Get(ctx, key); err == nil {
			o.saw(object.Value)
		} else if !errors.Is(err, client.ErrNotFound) {
			c.broken("backup", "%s can't be read after a restore: %v", key, err)
			return
		}
		c.record(o)
		c.count("backup", 1)
	})
}
