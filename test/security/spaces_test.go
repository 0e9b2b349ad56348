package security

import (
	"errors"
	"net/url"
	"strconv"
	"strings"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/auth"
	"github.com/theseus-mem/theseus/internal/core/space"
	pb "github.com/theseus-mem/theseus/internal/wire/clientpb"
)

func rightsInSpaces(s site) {
	const name = "{spaces}/x"
	for _, in := range []string{"paris", "rome"} {
		must(s.admin.CreateSpace(bounded(s.t), space.Space{Name: in, Shards: 2}))(s.t)
	}
	for number, in := range []string{"default", "paris", "rome"} {
		for named, reaches := range map[string]string{"": "default", "paris": "paris", "default rome": "default rome"} {
			token, may := s.token(auth.Grant{Subject: in + named, Read: under("", "\x00"), Write: under("", "\x00"), Spaces: strings.Fields(named)}), strings.Contains(reaches, in)
			report := func(what any, allowed, refused bool) {
				if may && !allowed || !may && !refused {
					s.t.Errorf("a token for %q in %s, %v: allowed is %t, and refused is %t", named, in, what, allowed, refused)
				}
			}
			must(s.admin.Space(in).Put(bounded(s.t), name, []byte("kept")))(s.t)
			for op, name := range map[pb.Op]string{get: name, put: name, watch: name, list: "", pb.Op_OP_WATCH_PLACE: name} {
				code := s.drivers()[0].try(token, op, space.Qualify(in, name))
				report(op, code == ok, code == denied)
			}
			for _, request := range []string{"GET objects/" + name, "PUT objects/" + name, "GET objects", "GET places/" + name} {
				method, path, _ := strings.Cut(request, " ")
				status := s.call(method, "/v1/spaces/"+in+"/"+path, token).StatusCode
				report(request, status < 300, status == 403)
			}
			r := s.redis()
			r.do("AUTH " + token)
			r.do("SELECT " + strconv.Itoa(number))
			for _, command := range []string{"GET " + name, "SET " + name + " " + written, "SCAN 0", "SUBSCRIBE __keyspace@" + strconv.Itoa(number) + "__:" + name} {
				failed := r.do(command)[0] == '-'
				report(command, !failed, failed)
			}
			db := s.dial(client.WithToken(token))
			_, err := db.Spaces(bounded(s.t), in)
			report("its settings", err == nil, errors.Is(err, client.ErrDenied))
			if _, err := db.Spaces(bounded(s.t)); !errors.Is(err, client.ErrDenied) {
				s.t.Errorf("a token for %q, listing all spaces: %v", named, err)
			}
			after := string(must(s.admin.Space(in).Get(bounded(s.t), name))(s.t).Value)
			report("the value", after == written, after == "kept")
		}
	}

	stranger := s.token(auth.Grant{Subject: "stranger", Read: under("")})
	if _, err := s.dial(client.WithToken(stranger)).Spaces(bounded(s.t), "nowhere"); !errors.Is(err, client.ErrDenied) {
		s.t.Errorf("a token can tell a space that doesn't exist from one that it doesn't name: %v", err)
	}
	guesser := s.redis()
	if guesser.do("AUTH " + stranger); !strings.HasPrefix(guesser.do("SELECT 99"), "-NOPERM") {
		s.t.Error("a token can tell which numbers are in use")
	}

	admin, r := s.token(auth.Grant{Admin: true}), s.redis()
	if status := s.call("GET", "/v1/objects/"+url.PathEscape(space.Qualify("paris", name)), admin).StatusCode; status != 400 {
		s.t.Errorf("a qualified name over HTTP: %d", status)
	}
	r.do("SELECT 1")
	r.do("AUTH " + admin)
	if reply := r.do("GET " + name); reply[0] != '-' {
		s.t.Errorf("after a SELECT that came before AUTH, a GET was answered %q", reply)
	}
}
