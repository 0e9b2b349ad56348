package auth

import (
	"errors"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/core/space"
)

func passFor(t *testing.T, gate *Gate, g Grant) *Pass {
	g.Expires = time.Now().Add(time.Hour)
	token, err := Sign(signingKey, g)
	if err != nil {
		t.Fatal(err)
	}
	pass, err := gate.Enter(token)
	if err != nil {
		t.Fatal(err)
	}
	return pass
}

// call is for objects that answer at once.
func call(objects api.Objects, req api.Request) (res api.Result) {
	objects.Do(req, func(r api.Result) { res = r })
	return res
}

func TestAVerbAllowsNothingElse(t *testing.T) {
	const gold, chat, ball, lock = "{r}/gold", "{r}/chat", "{r}/ball", "{r}/ball/owner"
	objects := passFor(t, testGate(), Grant{Subject: "ada", Add: []string{gold}, Append: []string{chat}, Own: []string{ball}}).Objects(empty{})
	v, ada, floor := api.Version{1}, []byte("ada"), api.Bounds{}.AtLeast(0)
	for _, c := range []struct {
		alone, inCommit bool
		step            api.Step
	}{
		{true, true, api.Step{Op: api.Add, Name: gold, Delta: 5}},
		{true, true, api.Step{Op: api.Add, Name: gold, Delta: -5, Bounds: floor}},
		{false, false, api.Step{Op: api.Add, Name: gold, Delta: -5}},
		{false, false, api.Step{Op: api.Add, Name: gold, Delta: -5, Bounds: floor.AtLeast(-1)}},
		{false, false, api.Step{Op: api.Add, Name: gold, Delta: 1, TTL: time.Second}},
		{false, false, api.Step{Op: api.Add, Name: gold, Delta: 1, If: api.IfAbsent}},
		{false, false, api.Step{Op: api.Add, Name: gold + "/owner", Delta: 1}},
		{false, false, api.Step{Op: api.Put, Name: gold}},
		{false, false, api.Step{Op: api.Delete, Name: gold}},
		{false, false, api.Step{Op: api.Expire, Name: gold, TTL: time.Second}},
		{false, false, api.Step{Op: api.PutNext, Name: gold, Entries: gold + "/"}},
		{false, false, api.Step{Op: api.Append, Name: gold}},

		{false, true, api.Step{Op: api.Append, Name: chat}},
		{false, false, api.Step{Op: api.Trim, Name: chat, Through: 1}},
		{false, false, api.Step{Op: api.DeleteLog, Name: chat}},
		{false, false, api.Step{Op: api.Retain, Name: chat, Keep: 1}},
		{false, false, api.Step{Op: api.RestoreLog, Name: chat}},
		{false, false, api.Step{Op: api.Put, Name: chat}},
		{false, false, api.Step{Op: api.Add, Name: chat}},

		{true, false, api.Step{Op: api.Put, Name: lock, Value: ada, If: api.IfAbsent, TTL: 30 * time.Second}},
		{false, false, api.Step{Op: api.Put, Name: lock, Value: ada, If: api.IfAbsent, TTL: 31 * time.Second}},
		{false, false, api.Step{Op: api.Put, Name: lock, Value: ada, If: api.IfAbsent}},
		{false, false, api.Step{Op: api.Put, Name: lock, Value: []byte("bo"), If: api.IfAbsent, TTL: time.Second}},
		{false, false, api.Step{Op: api.Put, Name: lock, Value: ada, TTL: time.Second}},
		{false, false, api.Step{Op: api.Put, Name: lock, Value: ada, If: api.IfVersion, Match: v, KeepTTL: true}},
		{false, false, api.Step{Op: api.Expire, Name: lock, If: api.IfVersion, Match: v}},
		{false, false, api.Step{Op: api.Expire, Name: lock, TTL: time.Second}},
		{false, false, api.Step{Op: api.Delete, Name: lock, If: api.IfPresent}},
		{false, false, api.Step{Op: api.Add, Name: lock, If: api.IfVersion, Match: v, TTL: time.Second}},
		{false, false, api.Step{Op: api.Put, Name: ball, KeepTTL: true}},
		{false, false, api.Step{Op: api.Put, Name: ball, If: api.IfAbsent}}, // since she hasn't the lock
		{false, false, api.Step{Op: api.Put, Name: ball, If: api.IfVersion, Match: v}},
		{false, false, api.Step{Op: api.Put, Name: ball, If: api.IfVersion, Match: v, TTL: time.Second}},
		{false, false, api.Step{Op: api.Delete, Name: ball, If: api.IfVersion, Match: v}},
		{false, false, api.Step{Op: api.Expire, Name: ball, If: api.IfVersion, Match: v, TTL: time.Second}},
	} {
		want := map[bool]error{false: api.ErrDenied}
		if err := call(objects, api.Transaction(api.Commit, []api.Step{c.step})).Err; !errors.Is(err, want[c.inCommit]) {
			t.Errorf("in a commit, %+v: %v", c.step, err)
		}
		if err := call(objects, c.step.Request()).Err; !errors.Is(err, want[c.alone]) {
			t.Errorf("%+v: %v", c.step.Request(), err)
		}
	}
	for name, want := range map[string]error{gold: api.ErrDenied, chat: api.ErrDenied, ball: api.ErrNotFound, lock: api.ErrNotFound} {
		if err := call(objects, api.Request{Op: api.Get, Name: name}).Err; !errors.Is(err, want) {
			t.Errorf("a get of %s: %v", name, err)
		}
	}
	if err := call(objects, api.Request{Op: api.Add, Name: gold, Delta: 1, Lowest: -1}).Err; !errors.Is(err, api.ErrDenied) {
		t.Errorf("merged adds, of which one takes: %v", err)
	}
}

// secret fails every add, and tells why.
type secret struct{ api.Objects }

func (secret) Do(_ api.Request, done func(api.Result)) {
	done(api.Result{Err: api.ErrNotANumber, Value: []byte("secret"), Sum: 1, Version: api.Version{1}, Receipt: &api.Receipt{}})
}

func TestAFailedAddShowsNothingToWhoeverMayNotRead(t *testing.T) {
	objects := passFor(t, testGate(), Grant{Subject: "ada", Add: []string{""}}).Objects(secret{})
	add := api.Step{Op: api.Add, Name: "{r}/x"}
	for _, req := range []api.Request{add.Request(), api.Transaction(api.Commit, []api.Step{add})} {
		if res := call(objects, req); !errors.Is(res.Err, api.ErrNotANumber) || res.Value != nil || res.Sum != 0 || res.Version != nil {
			t.Errorf("%+v", res)
		}
	}
}

func TestAStarStandsOnlyForTheRestOfATag(t *testing.T) {
	pass := passFor(t, testGate(), Grant{Subject: "ada", WriteEach: []string{"{room-*}/p/ada/", "game:{*}:*}"}, Write: []string{"{*}/"}})
	for name, want := range map[string]bool{
		"{room-1}/p/ada/pose": true, "{room-}/p/ada/": true, "game:{x}:*}": true, "{*}/x": true,
		"{room-1}/p/bo/": false, "{room-1}/p/bo/}/p/ada/": false, "{bank}/{room-1}/p/ada/": false, "{room-1": false, "{room-1}": false,
		"{ada}/p/ada/": false, "game:{}:*}": false, "game:{x}:y}": false, "{x}/x": false, space.Qualify("other", "{room-1}/p/ada/"): false,
	} {
		if pass.Grants(Write, name) != want || pass.Grants(Read, name) {
			t.Errorf("writing %q should be allowed: %v", name, want)
		}
	}
	for _, pattern := range []string{"", "*", "*}", "{room}/", "{room}/*}", "{*-room}/", "{**}", "{*"} {
		if _, err := Sign(signingKey, Grant{Subject: "ada", Expires: time.Now(), ReadEach: []string{pattern}}); err == nil {
			t.Errorf("%q was signed", pattern)
		}
	}
}
