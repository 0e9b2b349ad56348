package conformance

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/client"
	pb "github.com/theseus-mem/theseus/internal/wire/clientpb"
)

// nextPage waits for a listing's request. A slow listing makes reads beside it, which find nothing.
func (s scene) nextPage() request { s.t.Helper(); return s.skipProbes(pb.Op_OP_LIST) }

func (s scene) skipProbes(op pb.Op) request {
	s.t.Helper()
	for {
		var r request
		select {
		case r = <-s.first.requests:
		case <-time.After(waitLimit):
			s.t.Fatalf("no %v came", op)
		}
		if r.Op == op {
			return r
		} else if r.Op != pb.Op_OP_GET || !strings.HasSuffix(string(r.Name), "?") {
			s.t.Fatalf("%v came in place of %v", r.Request, op)
		}
		r.reply(&pb.Response{Code: pb.Code_CODE_NOT_FOUND})
	}
}

// The client creates one name and overwrites another, both of which the cursor has passed.
func longListingHasNewName(s scene) {
	if s.language.name == "csharp" {
		s.t.Skip("it has no listings")
	}
	const pages, size = 13, 1000
	list := s.send("list", "name=long/")
	for page := range pages {
		asked, res := s.nextPage(), &pb.Response{Cursor: []byte("more")}
		for i := range size {
			res.Names = append(res.Names, fmt.Append(nil, "long/", page*size+i))
		}
		if page == 1 {
			for _, name := range []string{"long/new", "long/0"} {
				put := s.send("put", "name="+name, value("1"))
				s.skipProbes(pb.Op_OP_PUT).reply(applied(1))
				put.want("ok")
			}
		} else if page == pages-1 {
			res.Cursor = nil
		}
		asked.reply(res)
	}
	if a := list.want("ok", "@long/new="); len(a.Values) != pages*size+1 || len(a.Values["@long/0"]) != 1 {
		s.t.Errorf("the listing had %d names, and long/0 came %d times", len(a.Values), len(a.Values["@long/0"]))
	}
}

// A watch shows a name that the last page lacks, and one more during each read that settles such a doubt.
func listingOutlastsItsDoubts(s scene) {
	if s.language.name == "csharp" {
		s.t.Skip("it has no listings")
	}
	watch := s.send("watch_place", "name={plaza}/")
	ahead := s.first.next(pb.Op_OP_WATCH_PLACE)
	ahead.reply(&pb.Response{})
	watch.want("event")
	list := s.send("list", "name={plaza}/")
	page := s.nextPage()
	for _, name := range []string{"{plaza}/0", "{plaza}/1"} {
		ahead.reply(&pb.Response{Entries: []*pb.Entry{entry(name, "1", 1)}})
		watch.want("event")
		page.reply(found("1", 1))
		for page = s.first.next(pb.Op_OP_GET); string(page.Name) != name; { // or a probe
			page = s.first.next(pb.Op_OP_GET)
		}
	}
	for shown := 2; ; shown++ {
		ahead.reply(&pb.Response{Entries: []*pb.Entry{entry(fmt.Sprint("{plaza}/", shown), "1", 1)}})
		select {
		case <-watch.lines:
		case <-time.After(100 * time.Millisecond):
		}
		page.reply(found("1", 1))
		select {
		case page = <-s.first.requests:
			if page.Op == pb.Op_OP_GET {
				continue
			}
		case a := <-list.lines:
			list.lines <- a
		}
		list.want("ok", "@{plaza}/0=", "@{plaza}/1=")
		return
	}
}

// The page has come, and waits for a GetMany that has all the time in the world.
func TestAListingThatWaitsForAnotherCallKeepsItsDeadline(t *testing.T) {
	t.Parallel()
	server := newFakes(t, nil, "a")[0]
	db := must(client.Dial(t.Context(), server.self.Address))(t)
	defer db.Close()
	ctx, cancel := context.WithTimeout(t.Context(), waitLimit)
	defer cancel()
	go func() {
		for {
			select {
			case r := <-server.requests:
				if string(r.Name) != "slow" {
					r.reply(found("1", 1))
				}
			case <-ctx.Done():
				return
			}
		}
	}()
	client.Go(ctx, func(ctx context.Context) { db.GetMany(ctx, "room/ball", "slow") })
	if _, err := db.ListPage(context.Background(), "room/", "", 0); !errors.Is(err, client.ErrUnavailable) || ctx.Err() != nil {
		t.Errorf("the page ended with %v, and the GetMany's time with %v", err, ctx.Err())
	}
}

// The add is made before the get has returned, but is sent after it. So its state is the later, and the listing needn't ask.
func addAfterAbsenceIsNoDoubt(s scene) {
	if s.language.name == "csharp" {
		s.t.Skip("it has no listings")
	}
	list := s.send("list", "name={plaza}/")
	page := s.nextPage()
	get := s.send("get", ball)
	read := s.first.next(pb.Op_OP_GET)
	for string(read.Name) != "{plaza}/ball" { // or a probe
		read = s.first.next(pb.Op_OP_GET)
	}
	add := s.send("add", ball, "delta=1")
	s.do("server") // by now the add has been made
	read.reply(&pb.Response{Code: pb.Code_CODE_NOT_FOUND})
	s.skipProbes(pb.Op_OP_UPDATE).reply(found("1", 1))
	get.next()
	add.want("ok")
	page.reply(&pb.Response{})
	list.want("ok", "@{plaza}/ball=")
}
