package security

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/auth"
	"github.com/theseus-mem/theseus/internal/lab/cluster/clustertest"
	"github.com/theseus-mem/theseus/internal/lab/testutil/openbug"
)

func TestAClientChangesServersWhileItsTokenSourceFails(t *testing.T) {
	if !*full {
		t.Skip("needs -full")
	}
	bug := openbug.Expect(t, "login-outage-strands-clients")
	s := visit(t, clustertest.Start(t, options()))
	s.put("x", "v")
	token := s.token(auth.Grant{Read: under("")})
	var down atomic.Bool
	db := must(client.Dial(bounded(t), s.Address, s.cluster.Login(client.WithRegion(s.Region), client.WithTokenSource(func(context.Context) (string, error) {
		if down.Load() {
			return "", errors.New("the login service is down")
		}
		return token, nil
	}))...))(t)
	defer db.Close()
	must(db.Get(bounded(t), "x"))(t)
	down.Store(true)
	s.Kill()
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	if _, err := db.Get(ctx, "x"); err != nil {
		bug.Errorf("while the source fails: %v", err)
	}
	down.Store(false)
	must(db.Get(bounded(t), "x"))(t)
}

func TestAnIdleTokenMayReadThreeThousandKeysInOneMGet(t *testing.T) {
	if !*full {
		t.Skip("needs -full")
	}
	bug := openbug.Expect(t, "long-mget-outruns-its-token")
	distant := options()
	distant.RTT = "a-b=40,a-c=80,b-c=120"
	s := visit(t, clustertest.Start(t, distant))
	r := s.redis()
	if reply := r.do("AUTH " + s.token(auth.Grant{Read: under("")})); !strings.HasPrefix(reply, "+OK") {
		t.Fatal(reply)
	}
	command := []string{"*3001", "$4", "MGET"}
	for i := range 3000 {
		command = append(command, "$4", fmt.Sprintf("%04d", i))
	}
	if reply := r.do(strings.Join(command, "\r\n")); !strings.HasPrefix(reply, "*3000") {
		bug.Error(reply)
	}
}

func TestATokenWithFewBytesCanReadALogOfShortLines(t *testing.T) {
	if !*full {
		t.Skip("needs -full")
	}
	bug := openbug.Expect(t, "byte-limit-stops-log-readers")
	s := visitGame(t)
	line := client.AppendEntry("chat", make([]byte, 240))
	for range 25 {
		must(s.admin.Space(game).Commit(bounded(t), slices.Repeat([]client.Step{line}, 120)...))(t)
	}
	token := s.token(auth.Grant{Spaces: []string{game}, Read: under(""), Limits: auth.Limits{Bytes: 256 << 10}})
	path := "/v1/spaces/" + game + "/logs/chat"
	if status := s.call(http.MethodGet, path+"?limit=1", token).StatusCode; status != http.StatusOK {
		t.Fatalf("a read of one entry gets %d", status)
	}
	if status := s.call(http.MethodGet, path, token).StatusCode; status != http.StatusOK {
		bug.Errorf("a read with no limit gets %d", status)
	}
}

func TestABackupOfAnIdleClusterKeepsToItsTokensRate(t *testing.T) {
	if !*full {
		t.Skip("needs -full")
	}
	bug := openbug.Expect(t, "backup-starves-under-token-limit")
	s := visitGame(t)
	s.forEach(3000, 32, func(i int) error {
		place := fmt.Sprintf("{player-%d}/", i)
		_, err := s.admin.Space(game).Commit(bounded(t), client.Put(place+"sword", nil), client.Put(place+"shield", nil))
		return err
	})
	dir := t.TempDir()
	tokenFile := filepath.Join(dir, "token")
	check(t, os.WriteFile(tokenFile, []byte(s.token(auth.Grant{Spaces: []string{"default", game}, Read: under("")})), 0o600))
	out, err := exec.CommandContext(t.Context(), clustertest.Binary(t), "backup", filepath.Join(dir, "backup"), "--wait", "10s",
		"--addr", s.Address, "--ca", filepath.Join(s.cluster.Credentials(), "ca.pem"), "--token-file", tokenFile).CombinedOutput()
	if err != nil && strings.Contains(string(out), "at its limit") {
		bug.Errorf("%v: %s", err, out)
	} else if err != nil {
		t.Fatalf("%v: %s", err, out)
	}
}

// A browser queues a redirected write behind the rest of its burst, so its first attempt comes long after its ticket's date.
func TestATicketThatWaitedInABrowsersQueueStillCounts(t *testing.T) {
	if !*full {
		t.Skip("needs -full")
	}
	bug := openbug.Expect(t, "browser-burst-outlives-tickets")
	s := visit(t, clustertest.Start(t, options()))
	token := s.token(auth.Grant{Read: under(""), Write: under("")})
	var burst []httpRequest
	for range 50 {
		burst = append(burst, withTicket(s, httpRequest{http.MethodPost, "/v1/objects/count?add=1", "", token, http.Header{}}))
	}
	for i, w := range slices.Backward(burst) { // the queue keeps no order
		time.Sleep(500 * time.Millisecond)
		if answer, _ := s.send(bounded(t), s.Server, w); answer.status == http.StatusGatewayTimeout {
			bug.Errorf("the first attempt at add %d gets %v", i, answer)
			return
		} else if answer.status != http.StatusOK {
			t.Fatalf("add %d gets %v", i, answer)
		}
	}
}
