package conformance

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	pb "github.com/theseus-mem/theseus/internal/wire/clientpb"
)

// These are the rules that a call which has ended is never sent, and is unknown only if it was sent.

// disconnect leaves the client without a server.
func (s scene) disconnect() {
	s.first.silent.Store(true)
	s.second.silent.Store(true)
	s.hello.conn.Close()
	s.connection.want("changed", "connected=false")
}

// mergeOffline has a client without a server merge two adds, and cancels the second.
func (s scene) mergeOffline() (patient *call) {
	s.disconnect()
	first := s.send("add", ball, "delta=4")
	patient, hasty := s.send("add", ball, "delta=1"), s.send("add", ball, "delta=2")
	cancel := func(c *call) {
		s.do("cancel", "id="+c.id)
		c.want("unavailable")
	}
	// The first passes the turn to the other two. The calls on another name give the client time for each step.
	for _, c := range []*call{first, hasty} {
		cancel(s.send("add", "name=another", "delta=1"))
		cancel(c)
	}
	return patient
}

func unsentAddLeavesItsGroup(s scene) {
	patient := s.mergeOffline()
	s.first.silent.Store(false)
	s.nextAdd(1).reply(found("1", 1))
	patient.want("ok", "total=1")
}

// mergeTwoAdds returns adds of 1 and 2, and the request for their sum.
func (s scene) mergeTwoAdds() (one, two *call, sum request) {
	held := s.hold()
	one, two = s.send("add", ball, "delta=1"), s.send("add", ball, "delta=2")
	s.nothingElse()
	held.reply(applied(1))
	return one, two, s.nextAdd(3)
}

func refusedGroupDropsEndedWrite(s scene) {
	hasty, patient, sum := s.mergeTwoAdds()
	s.do("cancel", "id="+hasty.id)
	hasty.want("unknown")
	sum.reply(unavailable())
	s.nextAdd(2).reply(found("2", 2))
	patient.want("ok", "total=2")
}

// A request that went on for nobody would keep the turn from the put.
func groupEndsWithItsLastCaller(s scene) {
	one, two, _ := s.mergeTwoAdds()
	for _, c := range []*call{one, two} {
		s.do("cancel", "id="+c.id)
		c.want("unknown")
	}
	s.send("put", ball, value("later"))
	s.first.next(pb.Op_OP_PUT) // and not at the second server, after the add has stalled there too
}

// hastyOwner owns the ball, at version 1 and with a lock at version 11. Its calls give up after five seconds.
func hastyOwner(t *testing.T, l *language, ttl string) (scene, *call) {
	fakes := newFakes(t, nil, "a", "a")
	s := scene{driver: l.start(t), first: fakes[0], second: fakes[1]}
	s.do("connect", "target="+s.first.target(l), "timeout=5000")
	s.hello = s.first.helloInUse()
	owner, swap := s.locked(ttl)
	swap.reply(applied(1))
	owner.want("event")
	return s, owner
}

// The put has failed its condition, and waits behind a renewal, which is answered only when the put has ended.
func ownersLatePut(t *testing.T, l *language) {
	s, owner := hastyOwner(t, l, "24000")
	s.second.silent.Store(true)
	renewal := s.nextUpdate("ball/owner", pb.Action_ACTION_EXPIRE, 11)
	put := s.send("owner_put", "id="+owner.id, value("stale"))
	s.nextUpdate("ball", pb.Action_ACTION_PUT, 1).reply(conflict("another's", 2))
	serveUntil := func(ended *call, holdRenewals bool) {
		for len(ended.lines) == 0 {
			if len(s.first.requests) == 0 {
				s.send("get", "name=another") // or the client would take the server for stalled
			}
			var r request
			select {
			case r = <-s.first.requests:
			case <-time.After(waitLimit):
				t.Fatal("no request came")
			}
			switch {
			case string(r.Name) == "ball":
				t.Fatalf("%v was sent", r.Request)
			case r.Op == pb.Op_OP_UPDATE && holdRenewals:
				renewal = r
			default:
				r.reply(found("1", 12))
			}
			time.Sleep(20 * time.Millisecond)
		}
	}
	serveUntil(put, true)
	put.want("unavailable")
	renewal.reply(applied(12))
	release := s.send("release", "id="+owner.id)
	serveUntil(release, false)
	release.want("ok")
}

func offlineCalls(t *testing.T, l *language) {
	s, owner := hastyOwner(t, l, "600000")
	s.disconnect()
	var calls []*call
	for range 5 {
		calls = append(calls, s.send("add", "name=coins", "delta=1"), s.send("put", "name=pose", value("1")), s.send("owner_put", "id="+owner.id, value("1")))
		time.Sleep(200 * time.Millisecond) // so that each has its own deadline
	}
	for _, c := range calls {
		c.want("unavailable")
	}
}

// sleepers has, for each language, a change that puts its wall clock an hour ahead once a file exists. Its timers don't notice, as after a sleep.
var sleepers = [3]mutation{
	{"own.go", "func wallClock() time.Time { return time.Now().Round(0) }",
		`func wallClock() time.Time { if _, err := stableName("file:" + %q).read(nil, credentials{}); err == nil { return time.Now().Round(0).Add(time.Hour) }; return time.Now().Round(0) }`},
	{"own.ts", "/** Makes the name",
		`import { existsSync } from "node:fs"; const now = Date.now; Date.now = () => now() + (existsSync(%q) ? 3_600_000 : 0); /** Makes the name`},
	{"Time.cs", "Wall => ", "Wall => (System.IO.File.Exists(%q) ? 3600000 : 0) + "},
}

// TestAnOwnerLooksAtItsLockWhenItWakes gives a lock half an hour, so that no timer would have it renewed during the test.
func TestAnOwnerLooksAtItsLockWhenItWakes(t *testing.T) {
	t.Parallel()
	for i, l := range languages {
		t.Run(l.name, func(t *testing.T) {
			t.Parallel()
			l.prepare(t)
			sleeper, wake := buildSleeper(t, i)
			robbed, robbedOwner := hastyOwner(t, sleeper, "1800000")
			offline, offlineOwner := hastyOwner(t, sleeper, "1800000")
			misled, misledOwner := hastyOwner(t, sleeper, "1800000")
			offline.disconnect()
			wake()

			misled.nextUpdate("ball/owner", pb.Action_ACTION_EXPIRE, 11).reply(applied(12)) // its clock has only been set
			robbed.nextUpdate("ball/owner", pb.Action_ACTION_EXPIRE, 11).reply(conflict("bo", 13))
			robbedOwner.want("ok")
			offlineOwner.want("ok")
			time.Sleep(time.Second)
			put := misled.send("owner_put", "id="+misledOwner.id, value("still mine"))
			misled.nextUpdate("ball", pb.Action_ACTION_PUT, 1).reply(applied(2))
			put.want("ok")
		})
	}
}

// buildSleeper returns the i'th language with a wall clock that leaps when wake is called.
func buildSleeper(t *testing.T, i int) (sleeper *language, wake func()) {
	l, dir := languages[i], t.TempDir()
	slept, m := filepath.Join(dir, "slept"), sleepers[i]
	m.wrong = fmt.Sprintf(m.wrong, slept)
	sleeper = &language{name: l.name, webSocket: l.webSocket, command: must(l.build(dir, m))(t)}
	return sleeper, func() { check(t, os.WriteFile(slept, nil, 0o600)) }
}

// The leap makes a renewal due at once. The pause after it may last for minutes.
func TestAReleaseEndsThePauseAfterAFailedRenewal(t *testing.T) {
	t.Parallel()
	for i, l := range languages {
		t.Run(l.name, func(t *testing.T) {
			t.Parallel()
			l.prepare(t)
			sleeper, wake := buildSleeper(t, i)
			s, owner := hastyOwner(t, sleeper, "10000000")
			wake()
			s.nextUpdate("ball/owner", pb.Action_ACTION_EXPIRE, 11).reply(&pb.Response{Code: pb.Code_CODE_DENIED})
			release := s.send("release", "id="+owner.id)
			r := s.first.next(pb.Op_OP_UPDATE)
			for ; r.Update.Action == pb.Action_ACTION_EXPIRE; r = s.first.next(pb.Op_OP_UPDATE) { // the pause may also be very short
				r.reply(&pb.Response{Code: pb.Code_CODE_DENIED})
			}
			r.reply(applied(12))
			release.want("ok")
		})
	}
}
