package security

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/auth"
	pb "github.com/theseus-mem/theseus/internal/wire/clientpb"
)

func (s site) headset(subject, room string) string {
	return s.token(auth.Grant{Subject: subject, Own: under(room + "ball"), Add: under(room + "score"), Limits: auth.Limits{HoldMs: 600_000}})
}

func verbsInRedis(s site) {
	ada, bo := s.redis(), s.redis()
	ada.do("AUTH " + s.headset("verbs-ada", "{redis}/"))
	bo.do("AUTH " + s.headset("verbs-bo", "{redis}/"))
	for _, c := range []struct {
		by            redis
		command, want string
	}{
		{ada, "SET {redis}/ball/owner verbs-ada NX", "-NOPERM"},
		{ada, "SET {redis}/ball/owner verbs-ada NX EX 600", "+OK"},
		{ada, "SET {redis}/ball 1 NX", "+OK"},
		{ada, "SET {redis}/ball 2 IFEQ 1 KEEPTTL", "+OK"},
		{ada, "SET {redis}/ball/owner verbs-ada IFEQ verbs-ada EX 600", "+OK"},
		{ada, "PERSIST {redis}/ball/owner", "-NOPERM"},
		{ada, "DEL {redis}/ball", "-NOPERM"},
		{bo, "SET {redis}/ball 3 IFEQ 2 KEEPTTL", "-NOPERM"},
		{bo, "APPEND {redis}/ball 3", "-NOPERM"},
		{bo, "DELEX {redis}/ball/owner IFEQ verbs-ada", "-NOPERM"},
		{bo, "SET {redis}/ball/owner verbs-bo IFEQ verbs-ada EX 600", "-NOPERM"},
		{ada, "DELEX {redis}/ball/owner IFEQ verbs-ada", ":1"},
		{bo, "INCRBY {redis}/score 7", ":7"},
		{bo, "DECRBY {redis}/score 8", "-NOPERM"},
		{bo, "INCRBYFLOAT {redis}/score 0.5", "-NOPERM"},
		{bo, "GETDEL {redis}/score", "-NOPERM"},
	} {
		if got := c.by.do(c.command); !strings.HasPrefix(got, c.want) {
			s.t.Errorf("%s: %q", c.command, got)
		}
	}
	if got := s.value("{redis}/ball") + s.value("{redis}/score"); got != "27" {
		s.t.Errorf("the ball and the score are %q", got)
	}
}

// verbsInHTTP has the subject that every body of s.call names.
func verbsInHTTP(s site) {
	for i, id := range [][]string{nil, {"Origin", "https://app.example.com"}, {"Idempotency-Key", ""}} {
		room, calls := fmt.Sprintf("{http%d}/", i), 0
		holder, rival := s.headset(written, room), s.headset("verbs-rival", room)
		try := func(want int, method, name, token string, headers ...string) string {
			s.t.Helper()
			if calls++; i == 2 {
				id[1] = fmt.Sprint(calls)
			}
			res := s.call(method, "/v1/objects/"+room+name, token, append(headers, id...)...)
			if res.StatusCode != want {
				s.t.Errorf("%s %s with %v: %s", method, name, id, res.Status)
			}
			return res.Header.Get("ETag")
		}
		s.put(room+"ball", "at rest")
		try(http.StatusForbidden, "PUT", "ball/owner", holder, "If-None-Match", "*")
		lock := try(http.StatusNoContent, "PUT", "ball/owner?ttl=600", holder, "If-None-Match", "*")
		first := s.call("GET", "/v1/objects/"+room+"ball", holder).Header.Get("ETag")
		try(http.StatusForbidden, "PUT", "ball?ttl=keep", rival, "If-Match", first)
		try(http.StatusForbidden, "PUT", "ball", holder)
		try(http.StatusNoContent, "PUT", "ball?ttl=keep", holder, "If-Match", first)
		applied := calls
		try(http.StatusPreconditionFailed, "PUT", "ball?ttl=keep", holder, "If-Match", first)
		try(http.StatusForbidden, "DELETE", "ball/owner", rival, "If-Match", lock)
		try(http.StatusNoContent, "DELETE", "ball/owner", holder, "If-Match", lock)
		if i == 2 { // the repeat of a write that was applied succeeds, although the lock has gone
			calls = applied - 1
			try(http.StatusNoContent, "PUT", "ball?ttl=keep", holder, "If-Match", first)
		}
	}
}

// retriedByAnOwner sends a chain's attempts again after its lock has gone, as a client does whose answers were lost.
func retriedByAnOwner(s site) {
	const ball = "{retried}/ball"
	s.put(ball, "at rest")
	s.put(ball+client.OwnerSuffix, "verbs-retrier")
	c := s.frames(s.native())
	c.send(hello(s.headset("verbs-retrier", "{retried}/")))
	connection, born := bytes.Clone(c.next().Connection), s.admin.Clock()
	attempt := func(id byte, from uint64, match []byte) *pb.Response {
		req := request(put, ball)
		req.Op, req.TimeoutMs = pb.Op_OP_UPDATE, 60_000
		req.Update = &pb.Update{Action: pb.Action_ACTION_PUT, Condition: pb.Condition_CONDITION_VERSION, Match: match, KeepTtl: true}
		req.Retry = &pb.Retry{Id: bytes.Repeat([]byte{id}, 16), Born: born, From: from, Until: s.admin.Clock() + 2e6, Connection: connection, Chained: true}
		if match == nil {
			req.Retry.After, req.Retry.AfterBorn = bytes.Repeat([]byte{1}, 16), born
		}
		c.send(req)
		return c.next()
	}
	first := must(s.admin.Get(bounded(s.t), ball))(s.t).Version
	applied := attempt(1, 0, first)
	code, version := applied.Code, bytes.Clone(applied.Version)
	check(s.t, s.admin.Delete(bounded(s.t), ball+client.OwnerSuffix))
	// On a busy machine an attempt may come too late for the object's record, and then has no verdict.
	if res := attempt(1, born+1, first); code == ok && (res.Code == pb.Code_CODE_CONDITION_FAILED || res.Code == denied || res.Code == ok && !bytes.Equal(res.Version, version)) {
		s.t.Errorf("the retry of an applied put: %v", res)
	}
	if res := attempt(2, born+1, nil); res.Code == ok || code == ok && s.value(ball) != written {
		s.t.Errorf("the retry of its follower, which was never applied: %v", res)
	}
}

// refreshing has a client that routes, so that every connection must get each token.
func refreshing(s site) {
	var grant atomic.Pointer[auth.Grant]
	grant.Store(new(auth.Grant))
	source := client.WithTokenSource(func(context.Context) (string, error) { return s.token(*grant.Load()), nil })
	db := must(client.Dial(bounded(s.t), s.cluster.Target(), s.cluster.Login(client.WithRouting(), source)...))(s.t)
	defer db.Close()
	for room := range 5 {
		prefix := fmt.Sprint("refreshing/", room, "/")
		grant.Store(&auth.Grant{Write: under(prefix)})
		check(s.t, db.RefreshToken(bounded(s.t)))
		for i := range 20 {
			must(db.Put(bounded(s.t), fmt.Sprint(prefix, i), nil))(s.t)
		}
	}
}
