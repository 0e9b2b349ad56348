package conformance

import (
	"fmt"
	"strings"
	"time"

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
