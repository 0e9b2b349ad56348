package conformance

import (
	"testing"

	"github.com/theseus-mem/theseus/internal/core/space"
	pb "github.com/theseus-mem/theseus/internal/wire/clientpb"
)

func listingGivesNoOtherSpacesName(s scene) {
	if s.language.name == "csharp" {
		s.t.Skip("it has no listings")
	}
	list := s.send("list", "name=")
	page := s.first.next(pb.Op_OP_LIST)
	get := s.send("get", "space=game", ball)
	s.first.next(pb.Op_OP_GET).reply(found("1", 1))
	get.want("ok")
	page.reply(&pb.Response{})
	if a := list.want("ok"); len(a.Values) > 0 {
		s.t.Errorf("the default space is empty, but was listed as %v", a)
	}
}

func listingHidesNoOtherSpace(s scene) {
	if s.language.name == "csharp" {
		s.t.Skip("it has no listings")
	}
	name := space.Qualify("game", "{plaza}/ball")
	list := s.send("list", "space=game", "name=")
	page := s.first.next(pb.Op_OP_LIST)
	place := s.send("get_place", "space=game", "name={plaza}/")
	state := s.first.next(pb.Op_OP_WATCH_PLACE)
	ofDefault := s.send("list", "name=")
	s.first.next(pb.Op_OP_LIST).reply(&pb.Response{})
	ofDefault.want("ok")
	state.reply(&pb.Response{Entries: []*pb.Entry{entry(name, "1", 1)}})
	place.want("ok", "@{plaza}/ball="+hexOf("1"))
	page.reply(&pb.Response{Names: [][]byte{[]byte(name), []byte(space.Qualify("game", "score"))}})
	list.want("ok", "@{plaza}/ball=", "@score=")
}

// The name isn't UTF-8, so as a string it doesn't start with its prefix.
func binaryNameStaysInItsPlace(s scene) {
	const prefix, binary, text = "{café}/", "{café}/\xff", "{café}/a"
	w := s.send("watch_place", "name="+prefix)
	subscription := s.first.next(pb.Op_OP_WATCH_PLACE)
	subscription.reply(&pb.Response{})
	w.want("event")
	read := s.send("get_place", "name="+prefix)
	s.first.next(pb.Op_OP_WATCH_PLACE).reply(&pb.Response{Entries: []*pb.Entry{entry(text, "3", 3)}})
	read.want("ok")
	subscription.reply(&pb.Response{Entries: []*pb.Entry{entry(binary, "deleted since", 1)}})
	s.first.next(pb.Op_OP_GET).reply(&pb.Response{Code: pb.Code_CODE_NOT_FOUND})
	s.first.next(pb.Op_OP_WATCH_PLACE).reply(&pb.Response{Entries: []*pb.Entry{entry(text, "3", 3)}})
	w.want("event", "@"+text+"=33")
}

// The fake allows no chains, like the servers that would take a space for part of a prefix.
func oldServerHasNoSpaces(t *testing.T, l *language) {
	f := newFakes(t, nil, "a")[0]
	f.answerAll(func(request) *pb.Response { return &pb.Response{} })
	d := l.start(t).connect(f.target(l))
	d.do("get_place", "name={p}")
	for _, verb := range []string{"get_place", "watch_place", "list"} {
		if verb != "list" || l.name != "csharp" {
			d.send(verb, "name={p}", "space=paris").want("no_such_space")
		}
	}
}

func sharedPlaceReadsKeepTheirSpace(s scene) {
	state := func() *pb.Response {
		return &pb.Response{Entries: []*pb.Entry{entry(space.Qualify("game", "{plaza}/ball"), "1", 1)}}
	}
	var reads []*call
	var begun []request
	for i := range 5 { // the last three share a read
		if reads = append(reads, s.send("get_place", "space=game", "name={plaza}/")); i < 2 {
			begun = append(begun, s.first.next(pb.Op_OP_WATCH_PLACE))
		}
	}
	s.nothingElse()
	for i, r := range begun {
		r.reply(state())
		reads[i].want("ok")
	}
	s.first.next(pb.Op_OP_WATCH_PLACE).reply(state())
	for _, read := range reads[len(begun):] {
		read.want("ok", "@{plaza}/ball="+hexOf("1"))
	}
}
