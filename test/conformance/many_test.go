package conformance

import (
	"fmt"
	"strings"
	"testing"

	"github.com/theseus-mem/theseus/internal/lab/cluster/clustertest"
	pb "github.com/theseus-mem/theseus/internal/wire/clientpb"
)

// TestGetManyKeepsItsPlaceInTheOrder reads more objects than a client asks for at once, and deletes them without awaiting the read.
func TestGetManyKeepsItsPlaceInTheOrder(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, options(3))
	each(t, func(t *testing.T, l *language) {
		if l.name == "csharp" {
			t.Skip("it has no GetMany")
		}
		d := l.start(t).connect(l.target("http", c.Servers()...))
		var names []string
		var puts []*call
		for i := range 400 {
			names = append(names, fmt.Sprint(l.name, i))
			puts = append(puts, d.send("put", "name="+names[i], value("mail")))
		}
		for _, put := range puts {
			put.want("ok")
		}
		read := d.send("get_many", "name="+strings.Join(names, ","))
		for i := range names {
			d.send("delete", "name="+names[len(names)-1-i])
		}
		if got := len(read.want("ok").Values); got != len(names) {
			t.Errorf("%d of %d objects were read after their later deletes", len(names)-got, len(names))
		}
	})
}

// slowGetMany starts a GetMany that has read the ball as 1. Its function answers the other read.
func (s scene) slowGetMany() (many *call, finish func()) {
	if s.language.name == "csharp" {
		s.t.Skip("it has no GetMany")
	}
	many = s.send("get_many", ball+",slow")
	quick, slow := s.first.next(pb.Op_OP_GET), s.first.next(pb.Op_OP_GET)
	if string(quick.Name) == "slow" {
		quick, slow = slow, quick
	}
	quick.reply(found("1", 1))
	return many, func() { slow.reply(found("1", 1)) }
}

func getManyTakesLaterAnswer(s scene) {
	many, finish := s.slowGetMany()
	get, read := s.get()
	read.reply(found("2", 2))
	get.want("ok", value("2"))
	finish()
	many.want("ok", "@{plaza}/ball="+hexOf("2"))

	many, finish = s.slowGetMany()
	other := s.send("get_many", ball)
	s.first.next(pb.Op_OP_GET).reply(&pb.Response{Code: pb.Code_CODE_NOT_FOUND, Version: []byte{3}})
	other.want("ok", "-@{plaza}/ball")
	finish()
	many.want("ok", "-@{plaza}/ball")
}

// The write is sent at once. Only its answer waits, and those of the calls after it.
func writeWaitsForGetMany(s scene) {
	many, finish := s.slowGetMany()
	put := s.send("put", ball, value("2"))
	s.first.next(pb.Op_OP_PUT).reply(applied(2))
	get, read := s.get()
	read.reply(found("2", 2))
	other := s.send("get_many", ball)
	s.first.next(pb.Op_OP_GET).reply(found("2", 2))
	if s.nothingElse(); len(put.lines)+len(get.lines)+len(other.lines) > 0 {
		s.t.Error("a call showed 2 while a GetMany was yet to show 1")
	}
	finish()
	first := many.want("ok", "@{plaza}/ball="+hexOf("1"))
	for _, later := range []answer{put.want("ok"), get.want("ok", value("2")), other.want("ok", "@{plaza}/ball="+hexOf("2"))} {
		if s.language.name != "go" && later.at.Before(first.at) { // goroutines print in any order
			s.t.Errorf("%v came before the GetMany's answer", later)
		}
	}
}

func impatientWriteSparesGetMany(s scene) {
	many, finish := s.slowGetMany()
	put := s.send("put", ball, value("2"))
	s.first.next(pb.Op_OP_PUT).reply(applied(2))
	s.send("delete", ball)
	s.first.next(pb.Op_OP_DELETE) // so the put has been answered
	s.do("cancel", "id="+put.id)
	put.want("unknown")
	finish()
	many.want("ok", "@{plaza}/ball="+hexOf("1"))
}

// An add and a get that were made behind a GetMany are merged with an add that was made after it had returned.
func TestTotalsAfterAGetManyOnlyRiseInTypeScript(t *testing.T) {
	t.Parallel()
	each(t, func(t *testing.T, l *language) {
		if l.name != "typescript" {
			t.Skip("only its driver prints answers in the order in which the application gets them")
		}
		server := newFakes(t, nil, "a")[0]
		d := l.start(t).connect(server.target(l))
		many := d.send("get_many", ball)
		read := server.next(pb.Op_OP_GET)
		d.send("put", ball, value("1"))
		earlier := d.send("add", ball, "delta=1")
		d.do("server")
		read.reply(found("0", 1))
		many.want("ok")
		put := server.next(pb.Op_OP_PUT)
		later := d.send("add", ball, "delta=1")
		d.do("server")
		put.reply(applied(2))
		server.next(pb.Op_OP_UPDATE).reply(found("3", 3))
		if two, three := earlier.want("ok", "total=2"), later.want("ok", "total=3"); two.at.After(three.at) {
			t.Error("the total went from 3 to 2")
		}
	})
}
