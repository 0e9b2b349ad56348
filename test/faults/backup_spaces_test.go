package faults

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/auth"
	"github.com/theseus-mem/theseus/internal/core/space"
	"github.com/theseus-mem/theseus/internal/lab/cluster"
	"github.com/theseus-mem/theseus/internal/ops/backup"
	"github.com/theseus-mem/theseus/internal/ops/credentials"
)

// uncatalogued is a cluster that refuses to list its spaces.
type uncatalogued struct {
	*client.Client
	why string
}

func (c uncatalogued) Spaces(context.Context, ...string) ([]space.Space, error) {
	return nil, fmt.Errorf("%w: %s", client.ErrInvalid, c.why)
}

func TestAClusterBeforeSpacesIsBackedUp(t *testing.T) {
	t.Parallel()
	db := dial(t, start(t, cluster.Options{Shards: 1}).Target())
	_, err := db.Put(bounded(t), "x", nil)
	must(t, err)
	for _, scene := range []struct {
		why    string
		spaces []string
		works  bool
	}{
		{`unknown call "spaces"`, nil, true},
		{`unknown call "spaces"`, []string{"default"}, true},
		{`unknown call "spaces"`, []string{"default", "paris"}, false},
		{"another reason", nil, false},
	} {
		opts := restoreOptions
		opts.Spaces = scene.spaces
		m, err := backup.Take(bounded(t), uncatalogued{db, scene.why}, t.TempDir(), "", opts)
		if (err == nil) != scene.works || scene.works && m.Objects != 1 {
			t.Errorf("%+v: it has %d objects: %v", scene, m.Objects, err)
		}
	}
}

func TestARefusedRestoreCreatesNoSpace(t *testing.T) {
	t.Parallel()
	from := dial(t, start(t, cluster.Options{Shards: 1, Flags: []string{"--emulate-clock-error=1h"}}).Target())
	for _, s := range []space.Space{{Name: "first", Shards: 1}, {Name: "second", Shards: 1, Home: "a", Survive: space.Region}} {
		eventually(t, "a space to be made", func() error { _, err := from.CreateSpace(bounded(t), s); return err })
	}
	_, err := from.Put(bounded(t), "x", nil)
	must(t, err)
	b := backedUp(t, from)
	oneRegion := empty(t, cluster.Options{Shards: 1})
	for range 3 {
		oneRegion.add("a")
	}
	must(t, oneRegion.Init(bounded(t)))
	to := dial(t, oneRegion.Target())
	for names, want := range map[string]error{"": backup.ErrOtherSpaces, "default first": backup.ErrLowerVersions, "first": backup.ErrLowerVersions} {
		opts := restoreOptions
		opts.Spaces = strings.Fields(names)
		_, refusal := b.Restore(bounded(t), to, backup.Refuse, opts)
		spaces, err := to.Spaces(bounded(t))
		if must(t, err); !errors.Is(refusal, want) || len(spaces) != 1 {
			t.Fatalf("a restore of %q left the spaces %v: %v", names, spaces, refusal)
		}
	}
}

func TestANewSpaceLeavesTheOthersBackedUp(t *testing.T) {
	t.Parallel()
	keys := t.TempDir()
	authority, err := credentials.New(keys, nil)
	must(t, err)
	c := start(t, cluster.Options{Shards: 1, Credentials: keys})
	c.operate(0, "put", "x", "1", "--timeout", waitLimit.String())
	c.operate(0, "space", "create", "paris", "--shards", "1", "--timeout", waitLimit.String())
	for _, grant := range []auth.Grant{{}, {Monitor: true}, {Spaces: []string{"unmade", "default"}}} {
		grant.Subject, grant.Read, grant.Expires = "backup", []string{""}, time.Now().Add(time.Hour)
		token, err := credentials.Token(keys, grant)
		must(t, err)
		folder := filepath.Join(t.TempDir(), "backup")
		if out, code := theseus(t, "", "backup", folder, "--addr", c.Target(), "--ca", authority.Path(credentials.CAFile), "--token", token); code != 5 {
			t.Errorf("with %+v, the backup exited %d: %s", grant, code, out)
		}
		if out, code := theseus(t, "", "backup", "verify", folder); code != 0 || !strings.Contains(out, "1 object (without the spaces") {
			t.Errorf("with %+v, verify exited %d: %s", grant, code, out)
		}
	}
}
