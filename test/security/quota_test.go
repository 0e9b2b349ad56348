package security

import (
	"errors"
	"fmt"
	"math"
	"net/http"
	"strings"
	"sync"
	"testing"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/auth"
	"github.com/theseus-mem/theseus/internal/core/space"
	"github.com/theseus-mem/theseus/internal/lab/cluster/clustertest"
)

func (s site) playersToken(who string, quota auth.Quota) string {
	return s.token(auth.Grant{Subject: who, Spaces: under("default", "market"), Read: under(""), WriteEach: under("{*}/p/" + who + "/"), Quota: quota})
}

func overQuota(err error) bool {
	return errors.Is(err, client.ErrFull) && strings.Contains(err.Error(), "quota")
}

// A copy that lags counts less, so each check here waits for its answer. The simulator's TestAQuota… have the exact amounts.
func TestAPlayerFillsOnlyTheirOwnPartOfARoom(t *testing.T) {
	opts := options()
	opts.Servers = 4 // so that one relays
	c := clustertest.Start(t, opts)
	s := visit(t, c)
	must(s.admin.CreateSpace(bounded(t), space.Space{Name: "market", Shards: 1, Transactions: true}))(t)
	for _, in := range []string{"", "market"} {
		drawInABurst(s, in)
		for _, server := range c.Running() {
			fillAndEmpty(s.at(server), in)
		}
	}
	fillThroughEveryFrontend(s)
}

func drawInABurst(s site, in string) {
	t, drawing := s.t, make([]byte, 64<<10)
	var burst sync.WaitGroup
	for i, server := range s.cluster.Running() {
		bo := s.at(server).dial(client.WithToken(s.playersToken("bo", auth.Quota{BytesPerSecond: math.MaxInt32}))).Space(in)
		for j := range 60 {
			burst.Go(func() { _, _ = bo.Put(bounded(t), fmt.Sprint("{art}/p/bo/", i, "/", j), drawing) }) // most are refused
		}
	}
	burst.Wait()
	if n := len(must(s.admin.Space(in).GetPlace(bounded(t), "{art}/"))(t)); n == 0 || n*len(drawing) > 4*auth.DefaultQuota.Bytes {
		t.Errorf("in space %q, a burst through every server stored %d drawings", in, n)
	}
}

func fillAndEmpty(s site, in string) {
	t, part := s.t, "{"+s.Name+"}/p/ada/"
	ada := s.dial(client.WithToken(s.playersToken("ada", auth.Quota{Objects: 2}))).Space(in)
	put := func(name string) error {
		_, err := ada.Put(bounded(t), name, []byte("x"))
		return err
	}
	n := 0
	eventually(t, "a part is full", func() bool { n++; return overQuota(put(fmt.Sprint(part, n))) })
	eventually(t, "another room has room", func() bool { return put("{art}/p/ada/pose") == nil })
	for name := range must(ada.GetPlace(bounded(t), part))(t) {
		eventually(t, "a full part takes an overwrite", func() bool { return put(name) == nil })
	}
	for name := range must(ada.GetPlace(bounded(t), part))(t) {
		eventually(t, "a full part takes a delete", func() bool { return ada.Delete(bounded(t), name) == nil })
	}
	eventually(t, "deletes make room", func() bool { return put(part+"again") == nil })
}

// fillThroughEveryFrontend has a quota that no value fits, so every copy gives the same answer.
func fillThroughEveryFrontend(s site) {
	t, token := s.t, s.playersToken("cy", auth.Quota{Bytes: 1})
	cy, redis := s.dial(client.WithToken(token)).Space("market"), s.redis()
	redis.expect("AUTH "+token, "+OK")
	web := func(want int, headers ...string) func() bool {
		return func() bool {
			return s.call(http.MethodPut, "/v1/objects/{r}/p/cy/a", token, headers...).StatusCode == want
		}
	}
	for what, refused := range map[string]func() bool{
		"an add":    func() bool { _, err := cy.Add(bounded(t), "{r}/p/cy/n", 1); return overQuota(err) },
		"an append": func() bool { _, err := cy.Append(bounded(t), "{r}/p/cy/log", nil); return overQuota(err) },
		"SET":       func() bool { return strings.Contains(redis.do("SET {r}/p/cy/a hello"), "quota") },
		"INCR":      func() bool { return strings.Contains(redis.do("INCR {r}/p/cy/n"), "quota") },
		"PUT":       web(http.StatusInsufficientStorage),
		"a key":     web(http.StatusGatewayTimeout, "Idempotency-Key", "1"),
	} {
		eventually(t, what+" is refused", refused)
	}
	for _, in := range []string{"", "market"} {
		if stored := must(s.admin.Space(in).GetPlace(bounded(t), "{r}/"))(t); len(stored) > 0 {
			t.Errorf("refused writes stored %v", stored)
		}
	}
}
