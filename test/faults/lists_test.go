package faults

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/core/timing"
	"github.com/theseus-mem/theseus/internal/lab/cluster"
	"github.com/theseus-mem/theseus/internal/lab/cluster/clustertest"
	"github.com/theseus-mem/theseus/internal/ops/backup"
)

// sixRegions are those of workloads/fleet.json.
const sixRegions = "a-b=24,a-c=70,a-d=88,a-e=150,a-f=200,b-c=90,b-d=104,b-e=170,b-f=180,c-d=26,c-e=110,c-f=160,d-e=96,d-f=140,e-f=68"

// says runs a command, which must succeed and print each of the phrases.
func (c testCluster) says(command string, phrases ...string) {
	c.t.Helper()
	out, code := theseus(c.t, "", append(strings.Fields(command), "--addr", c.Running()[0].Address)...)
	if code != 0 || slices.ContainsFunc(phrases, func(phrase string) bool { return !strings.Contains(out, phrase) }) {
		c.t.Fatalf("%s should say %q, and exits with %d:\n%s", command, phrases, code, out)
	}
}

func TestAListedRegionIsDestroyedUnderLoadAndNobodyIsWoken(t *testing.T) {
	if !*full {
		t.Skip("needs -full")
	}
	c := startIn(t, "bcdefa"+"bcdefa", cluster.Options{Shards: 16, DataRegions: "a,b,c", RTT: sixRegions})
	c.says("space create "+homedSpace+" --shards 16 --regions b,a,c", "belong in a, b, c")
	c.says("status", "No data is in d, e, f")
	l := loadAtHome(t, c, "b", "c", "d", "e", "f")
	l.flow()
	for _, s := range c.in("a") {
		s.Kill()
	}
	destroyed := time.Now()
	for _, s := range c.in("a") {
		must(t, s.Remove())
	}
	l.flow()
	witness := c.pinned(c.in("f")[0])
	for _, stage := range []func(client.Status) bool{
		func(s client.Status) bool { return !s.CopiesComplete && time.Since(destroyed) > timing.Partition/2 },
		func(s client.Status) bool { return s.Settled && len(s.RegionExposed) == 0 },
	} {
		eventually(t, "the region to be missed, and then replaced", func() error {
			status, err := witness.Status(bounded(t))
			if err == nil && !stage(status) {
				err = fmt.Errorf("%d shards are short of a copy, and %d depend on a region", len(status.Degraded), len(status.RegionExposed))
			}
			return err
		})
	}
	t.Logf("three copies in three regions again after %v", time.Since(destroyed).Round(time.Second))
	c.says("status", "Region a has no running server, and is listed by these spaces: default, "+homedSpace)
	l.flow()
	c.add("a")
	c.awaitShape(witness.Space(homedSpace), "abc")
	l.stop()
	s := summarise(l.history.History().Ops)
	if t.Log(s); s.failed() > 0 {
		t.Errorf("calls failed: %v", s)
	}
	l.readBack(witness.Space(homedSpace))
	l.check()
}

func TestListsAreChosenCheckedAndChanged(t *testing.T) {
	if !*full {
		t.Skip("needs -full")
	}
	c := empty(t, cluster.Options{Shards: 4, RTT: "a-b=200,a-c=200,a-d=200,b-c=10,b-d=100,c-d=100"})
	for _, region := range "abcd" {
		c.add(string(region))
	}
	at := c.Servers()[0].Address
	refused(t, `no live server is in the region "B"`, "", "init", "--regions", "a,B,c", "--addr", at)
	must(t, c.Init(bounded(t)))
	db := c.pinned(c.Servers()[0])
	status, err := db.Status(bounded(t))
	if must(t, err); len(status.Regions.Names()) != 3 || !strings.Contains(string(status.Regions), "b,c") {
		t.Fatalf("the cluster chose %q", status.Regions)
	}
	c.says("space create chosen --shards 2", "b, c")
	c.says("space create "+homedSpace+" --shards 4 --regions d,c,a", "belong in a, c, d")
	c.says("space create "+homedSpace, "belong in a, c, d")
	c.says("space create town --shards 1 --home a --survive zone")
	for command, want := range map[string]string{
		"create x --regions a,b,e":                       "the regions are a, b, c, d",
		"create x --regions a,a,b":                       "listed twice",
		"create x --regions a,,b":                        "an empty name",
		"create x --regions a,b --home a --survive zone": "neither --home",
		"create " + homedSpace + " --regions a,b,c":      "other settings",
		"move town --regions a,b,c":                      "can't have a list",
		"move chosen --home a":                           "made with a home",
		"move chosen --home a --regions a":               "or else --regions",
		"move default --regions a,b,C":                   "the regions are a, b, c, d",
		"move nowhere --regions a,b,c":                   "no such space",
	} {
		refused(t, want, "", slices.Concat([]string{"space"}, strings.Fields(command), []string{"--addr", at})...)
	}
	c.awaitShape(db.Space(homedSpace), "acd")
	fillSpace(t, db, homedSpace)
	c.says("space move "+homedSpace+" --regions b,c,d", "belong in b, c, d")
	c.says("space move default --regions a,b,d", "belong in a, b, d")
	c.awaitShape(db.Space(homedSpace), "bcd")
	c.awaitShape(db, "abd")
	awaitSpace(t, db, homedSpace)
	for _, s := range c.Servers() {
		s.Kill()
	}
	c.boot(c.Servers()...)
	c.settle()
	c.says("space list", "a,b,d", "b,c,d")
}

func TestARestoreKeepsTheListsThatItCan(t *testing.T) {
	t.Parallel()
	from := startIn(t, "abcd", cluster.Options{Shards: 1})
	from.says("space create kept --shards 1 --regions a,b", "can't survive the loss of one")
	from.says("space create dropped --shards 1 --regions b,c,d")
	to := dial(t, start(t, cluster.Options{Shards: 1}).Target())
	outcome, err := backedUp(t, dial(t, from.Target())).Restore(bounded(t), to, backup.Refuse, restoreOptions)
	must(t, err)
	spaces, err := to.Spaces(bounded(t))
	if must(t, err); spaces[1].Regions != "a,b" || spaces[2].Regions != "" || !slices.Equal(outcome.Unlisted, []string{"dropped"}) {
		t.Errorf("the restore made %+v, and says %+v", spaces[1:], outcome)
	}
}

func TestServersThatKnowOfNoListsNeitherDropNorFightThem(t *testing.T) {
	if !*full {
		t.Skip("needs -full")
	}
	program := filepath.Join(t.TempDir(), "theseus")
	must(t, os.Symlink(buildRelease(t, "423a2fdf"), program))
	c := startIn(t, "abcdabcd", cluster.Options{Binary: program, Shards: 8})
	refused(t, "unknown call", "", "space", "create", "x", "--regions", "a,b,c", "--addr", c.Servers()[0].Address)
	must(t, errors.Join(os.Remove(program), os.Symlink(clustertest.Binary(t), program)))
	upgrade := func(servers []*cluster.Server) {
		for _, s := range servers {
			s.Kill()
			c.boot(s)
			c.settle()
		}
	}
	newer, older := slices.Clone(c.Servers()[:3]), slices.Clone(c.Servers()[3:])
	upgrade(newer)
	for _, command := range []string{"create " + homedSpace + " --shards 8 --regions a,b,c", "move " + homedSpace + " --regions b,c,d", "move default --regions a,b,d"} {
		// The command's client may settle on an older server, which refuses it and changes nothing.
		eventually(t, "the command to reach a newer server", func() error {
			out, code := theseus(t, "", append(strings.Fields("space "+command), "--addr", newer[0].Address)...)
			if code != 0 && strings.Contains(out, "unknown call") {
				return errors.New(out)
			} else if code != 0 || !strings.Contains(out, "knows of no lists") {
				t.Fatalf("space %s should warn of older servers, and exits with %d:\n%s", command, code, out)
			}
			return nil
		})
	}
	l := loadAtHome(t, c, "a", "d")
	l.flow()

	// An older server writes the catalogue and the number of copies, and is the only heir of a newer one.
	db := c.pinned(older[0])
	c.createSpace(older[0], "later", 1)
	must(t, db.SetReplicas(bounded(t), 3))
	c.retire(newer[0])
	c.settle()
	c.awaitShape(db.Space(homedSpace), "abc")

	upgrade(older)
	c.awaitShape(db.Space(homedSpace), "bcd")
	c.awaitShape(db, "abd")
	l.stop()
	l.readBack(db.Space(homedSpace))
	l.check()
}

func TestASpaceThatLosesTwoListedRegionsIsRecoveredIntoSpareOnes(t *testing.T) {
	t.Parallel()
	c := startIn(t, "cdeab", cluster.Options{Shards: 4, DataRegions: "a,b,c"})
	c.says("space create " + homedSpace + " --shards 4 --regions a,b,c")
	db, lost := c.pinned(c.in("d")[0]), slices.Concat(c.in("a"), c.in("b"))
	fillSpace(t, db, homedSpace)
	c.awaitEqualCopiesIn(db.Space(homedSpace))
	for _, s := range lost {
		s.Kill()
	}
	c.recoverWithout(lost, c.in("d")[0])
	awaitSpace(t, db, homedSpace)
	c.awaitShape(db.Space(homedSpace), "cde")
	c.awaitShape(db, "cde")
	c.add("a")
	c.add("b")
	c.awaitShape(db.Space(homedSpace), "abc")
	c.awaitShape(db, "abc")
	awaitSpace(t, db, homedSpace)
}

// awaitEqualCopiesIn waits until every member has what fillSpace wrote.
func (c testCluster) awaitEqualCopiesIn(db *client.Client) {
	c.t.Helper()
	for i := range 24 {
		eventually(c.t, "every copy to have an object", func() error {
			in, err := db.Inspect(bounded(c.t), fmt.Sprint("o", i))
			if err == nil && slices.ContainsFunc(in.Copies, func(held api.Copy) bool { return held.Version == "" }) {
				err = fmt.Errorf("the copies are %+v", in.Copies)
			}
			return err
		})
	}
}
