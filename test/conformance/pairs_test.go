package conformance

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	pb "github.com/theseus-mem/theseus/internal/wire/clientpb"
)

// ballState is a state of an object. It is absent if it has no text, and has no record if it has no version.
type ballState struct {
	text    string
	version byte
}

// TestPairs holds back one answer or event, changes the object, and lets another call or watch show the change.
// The late one must then not show the state before, and must end with the state after.
func TestPairs(t *testing.T) {
	t.Parallel()
	readers := []string{"get", "condition", "watch", "watch's change", "watch_place", "watch_place's change", "get_place", "list"}
	changes := map[string]struct {
		before, after ballState
		writes        []string // that can make it
	}{
		"overwritten":             {ballState{"2", 2}, ballState{"3", 3}, []string{"put", "add"}},
		"given an expiry":         {ballState{"2", 2}, ballState{"2", 3}, []string{"expire"}},
		"deleted":                 {ballState{"2", 2}, ballState{"", 3}, []string{"delete"}},
		"expired and forgotten":   {ballState{"2", 2}, ballState{}, nil},
		"created":                 {ballState{}, ballState{"3", 3}, []string{"put", "add"}},
		"created after it's gone": {ballState{"", 2}, ballState{"3", 3}, []string{"put", "add"}},
	}
	each(t, func(t *testing.T, l *language) {
		f := newFakes(t, nil, "a")[0]
		d, p := l.start(t).connect(f.target(l)), &puppet{fake: f, places: map[string]*stage{}}
		f.helloInUse()
		go p.serve(t)
		for _, what := range slices.Sorted(maps.Keys(changes)) {
			change := changes[what]
			for _, late := range readers {
				for _, early := range slices.Concat(readers, change.writes) {
					onObject := func(verb string) bool {
						return !strings.Contains(verb, "watch") && verb != "get_place" && verb != "list"
					}
					switch {
					case onObject(late) && onObject(early): // they wait for each other
					case l.name == "csharp" && (late == "list" || early == "list"):
					case early == "list" && change.before.text != "" && change.after.text != "": // it shows no change
					default:
						err := p.overtake(d, late, early, change.before, change.after)
						for p.reconnected() { // a stall of this machine has made the client ask again, which spoils the script
							err = p.overtake(d, late, early, change.before, change.after)
						}
						if err != nil {
							t.Errorf("%s, shown by %s before %s: %v", what, early, late, err)
						}
					}
				}
			}
		}
	})
}

// puppet is a server of places that each have one object.
type puppet struct {
	*fake
	mu     sync.Mutex
	places map[string]*stage // by prefix
}

type stage struct {
	name    string
	state   ballState
	hold    chan request // if it is set, it is given the next request
	watches []request
}

func (p *puppet) serve(t *testing.T) {
	for {
		select {
		case <-t.Context().Done():
			return
		case r := <-p.requests:
			p.mu.Lock()
			prefix, _, _ := strings.Cut(string(r.Name), "/")
			if s := p.places[prefix+"/"]; s == nil || strings.HasSuffix(string(r.Name), "?") { // a slow listing's probe
				r.reply(applied(1))
			} else if s.hold != nil {
				s.hold <- r
				s.hold = nil
			} else {
				s.answer(r, s.state, true)
			}
			p.mu.Unlock()
		}
	}
}

func (s *stage) answer(r request, b ballState, first bool) {
	res := found(b.text, b.version)
	if b.version == 0 {
		res.Version = nil
	}
	switch {
	case r.Op == pb.Op_OP_LIST:
		if res = (&pb.Response{}); b.text != "" {
			res.Names = [][]byte{[]byte(s.name)}
		}
	case r.Op == pb.Op_OP_WATCH_PLACE:
		e := &pb.Entry{Name: []byte(s.name), Value: res.Value, Sum: res.Sum, Version: res.Version, Deleted: b.text == ""}
		if res = (&pb.Response{}); !e.Deleted || !first {
			res.Entries = []*pb.Entry{e}
		}
	case r.Update.GetCondition() != pb.Condition_CONDITION_NONE:
		res.Code, res.Found = pb.Code_CODE_CONDITION_FAILED, b.text != ""
	case b.text == "" && r.Op != pb.Op_OP_DELETE:
		res.Code = pb.Code_CODE_NOT_FOUND
	}
	if r.reply(res); first && (r.Op == pb.Op_OP_WATCH || r.Op == pb.Op_OP_WATCH_PLACE) {
		s.watches = append(s.watches, r)
	}
}

func (p *puppet) reconnected() (did bool) {
	for ; len(p.hellos) > 0; did = true {
		<-p.hellos
	}
	return did
}

func (p *puppet) locked(f func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	f()
}

func (p *puppet) overtake(d *driver, late, early string, before, after ballState) error {
	prefix := fmt.Sprintf("{%d}/", len(p.places))
	s := &stage{name: prefix + "ball", state: ballState{"1", 1}}
	p.locked(func() { p.places[prefix] = s })
	start := func(verb string) *call {
		switch verb, _, _ = strings.Cut(verb, "'"); verb {
		case "condition":
			return d.send("put", "name="+s.name, value("never"), "if_version=ee")
		case "watch_place", "get_place", "list":
			return d.send(verb, "name="+prefix)
		case "expire":
			return d.send(verb, "name="+s.name, "ttl=60000")
		}
		return d.send(verb, "name="+s.name, value(after.text), "delta=1")
	}
	shows := func(verb string, a answer, b ballState) bool {
		if a.status != "ok" && a.status != "event" && a.status != "condition_failed" {
			return false
		}
		if verb == "list" {
			return a.Has("@"+s.name) == (b.text != "")
		}
		text := strings.TrimSuffix(a.Get("value")+a.Get("@"+s.name), "-")
		return text == hexOf(b.text) && (!a.Has("version") || a.Get("version") == fmt.Sprintf("%02x", b.version))
	}
	// ready starts a reader, and returns the function that makes the server give it a state.
	ready := func(verb string) (*call, func(ballState)) {
		hold := make(chan request, 1)
		p.locked(func() { s.hold = hold })
		c, changing := start(verb), strings.HasSuffix(verb, "change")
		var r request
		select {
		case r = <-hold:
		case <-time.After(waitLimit):
			d.t.Fatalf("%s sent no request", verb)
		}
		if changing {
			p.locked(func() { s.answer(r, ballState{"1", 1}, true) })
			c.next()
		}
		return c, func(b ballState) { p.locked(func() { s.answer(r, b, !changing) }) }
	}

	// A watch that gives changes shows the first state of all, so it starts before the other.
	var slow, quick *call
	var giveSlow, giveQuick func(ballState)
	if strings.HasSuffix(early, "change") {
		quick, giveQuick = ready(early)
	}
	if slow, giveSlow = ready(late); quick == nil {
		quick, giveQuick = ready(early)
	}
	for c, verb := range map[*call]string{slow: late, quick: early} {
		if strings.Contains(verb, "watch") {
			defer d.do("cancel", "id="+c.id)
		}
	}
	p.locked(func() { s.state = after })
	giveQuick(after)
	if a := quick.next(); a.status == "no answer" || !slices.Contains([]string{"put", "add", "expire", "delete"}, early) && !shows(early, a, after) {
		return fmt.Errorf("the first gave %v", a)
	}

	giveSlow(before)
	if strings.HasSuffix(late, "change") { // a server would go on to the next state, but not so soon that it hides this one
		d.do("delete", "name=another")
		time.Sleep(20 * time.Millisecond)
		p.locked(func() {
			for _, w := range s.watches {
				s.answer(w, after, false)
			}
		})
	}
	if a := slow.next(); !shows(late, a, after) {
		return fmt.Errorf("after %v came %v", after, a)
	}
	return nil
}
