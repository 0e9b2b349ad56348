package security

import (
	"encoding/json"
	"errors"
	"net/http"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/auth"
	"github.com/theseus-mem/theseus/internal/frontend/dashboard"
	"github.com/theseus-mem/theseus/internal/lab/cluster"
	"github.com/theseus-mem/theseus/internal/lab/cluster/clustertest"
)

func rowOf(rows []client.LoadRow, name string) (row client.LoadRow) {
	if i := slices.IndexFunc(rows, func(r client.LoadRow) bool { return r.Name == name }); i >= 0 {
		row = rows[i]
	}
	return row
}

// runTop returns nothing if the command fails.
func runTop(t *testing.T, args ...string) string {
	out, _ := exec.CommandContext(bounded(t), clustertest.Binary(t), append([]string{"top"}, args...)...).Output()
	return string(out)
}

func TestTopShowsWhoCausesTheLoad(t *testing.T) {
	const odd = "eve\x1b[2J\n"
	c := clustertest.Start(t, options())
	s, far := visit(t, c), c.Running()[2]
	as := func(subject string) string {
		return s.token(auth.Grant{Subject: subject, Read: under("{"), Write: under("{room}/", "{"+odd+"}/")})
	}
	eve, watcher, redis := s.at(far).dial(client.WithToken(as(odd))), s.dial(client.WithToken(as("watcher"))), s.redis()
	redis.expect("AUTH "+as("redis"), "+OK")
	go func() {
		for range watcher.Watch(t.Context(), "{room}/ball") {
		}
	}()
	load := func() {
		check(t, redis.SetDeadline(time.Now().Add(waitLimit)))
		_, _ = eve.Put(bounded(t), "{"+odd+"}/a", make([]byte, 1000))
		redis.do("SET {room}/ball 1")
		s.call(http.MethodPut, "/v1/objects/{bank}/gold", as("thief"))
	}
	shows := func(top client.Top) bool {
		return rowOf(top.Subjects, odd).Bytes > 0 && rowOf(top.Subjects, "redis").Calls > 0 && rowOf(top.Subjects, "thief").Refusals > 0 &&
			rowOf(top.Subjects, "watcher").Bytes > 0 && rowOf(top.Places, "{bank}").Refusals > 0 && rowOf(top.Places, "{room}").Calls > 0 && len(top.Missing) == 0
	}
	eventually(t, "top has every frontend and server", func() bool {
		load()
		top, _ := s.admin.Top(bounded(t))
		return shows(top)
	})
	look := httpRequest{"GET", "/v1/overview", "", s.token(auth.Grant{Admin: true}), http.Header{}}
	eventually(t, "the dashboard has the same", func() bool {
		load()
		var page dashboard.Overview
		answer, _ := s.send(bounded(t), s.Server, look)
		return json.Unmarshal([]byte(answer.body), &page) == nil && shows(page.Top) && page.Traffic[page.Self].Limited > 0
	})
	for by, want := range map[string]string{"subject": `"eve\x1b[2J\n"`, "place": `"{eve\x1b[2J\n}"`} {
		eventually(t, "the command quotes the "+by, func() bool {
			load()
			return strings.Contains(runTop(t, "--by", by, "--addr", s.Address,
				"--ca", filepath.Join(c.Credentials(), "ca.pem"), "--token-file", filepath.Join(c.Credentials(), "admin.token")), want)
		})
	}
	if _, err := s.dial(client.WithToken(s.token(auth.Grant{Monitor: true, Read: under("")}))).Top(bounded(t)); !errors.Is(err, client.ErrDenied) {
		t.Errorf("a monitor's call for top: %v", err)
	}

	id := far.ID()
	far.Pause()
	defer far.Resume()
	eventually(t, "a silent server is named, even once it has been given up", func() bool {
		top, err := s.admin.Top(bounded(t))
		status, _ := s.admin.Status(bounded(t))
		return err == nil && top.Servers < 3 && slices.Contains(top.Missing, id) &&
			slices.ContainsFunc(status.Servers, func(row client.ServerStatus) bool { return row.ID == id && row.State == "dead" })
	})
}

func TestTopShowsPlacesWithoutCredentials(t *testing.T) {
	server := clustertest.Start(t, cluster.Options{Shards: 1}).Running()[0]
	db := must(server.Dial(bounded(t)))(t)
	defer db.Close()
	eventually(t, "the place is shown", func() bool {
		_, _ = db.Put(bounded(t), "{room}/ball", []byte("x"))
		return strings.Contains(runTop(t, "--addr", server.Address, "--json"), `"rows":[{"name":"{room}","calls_per_s":`)
	})
}
