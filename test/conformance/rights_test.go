package conformance

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/auth"
	"github.com/theseus-mem/theseus/internal/lab/cluster"
	"github.com/theseus-mem/theseus/internal/lab/cluster/clustertest"
	"github.com/theseus-mem/theseus/internal/ops/credentials"
)

// visitor is a client in the space "market" or the default one, whose login service is a file.
type visitor struct {
	*driver
	grant func(auth.Grant)
}

func (l *language) logIn(t *testing.T, c *cluster.Cluster, subject string, first auth.Grant) visitor {
	ca, file := filepath.Join(c.Credentials(), credentials.CAFile), filepath.Join(t.TempDir(), "token")
	p := visitor{l.trusting(t, ca), func(g auth.Grant) {
		g.Subject, g.Expires, g.Spaces = subject, time.Now().Add(time.Hour), []string{"default", "market"}
		check(t, os.WriteFile(file+".new", []byte(must(credentials.Token(c.Credentials(), g))(t)), 0o600))
		check(t, os.Rename(file+".new", file))
	}}
	p.grant(first)
	p.connect(l.target("https", c.Servers()...), "ca_file="+ca, "token_file="+file)
	return p
}

func TestRightsByVerb(t *testing.T) {
	t.Parallel()
	opts := options(3)
	opts.Secure = true
	c := clustertest.Start(t, opts)
	admin := must(client.Dial(t.Context(), c.Target(), c.Login()...))(t)
	t.Cleanup(func() { admin.Close() })
	must(admin.CreateSpace(t.Context(), client.SpaceInfo{Name: "market", Shards: 2, Transactions: true}))(t)
	headset := auth.Grant{
		ReadEach: []string{"{room-*}/"}, OwnEach: []string{"{room-*}/ball"}, AddEach: []string{"{room-*}/score"}, AppendEach: []string{"{room-*}/chat"},
		Limits: auth.Limits{HoldMs: 600_000},
	}
	each(t, func(t *testing.T, l *language) {
		hers, his, in := "ada-"+l.name, "bo-"+l.name, "name={room-"+l.name+"}/"
		ada, bo := l.logIn(t, c, hers, headset), l.logIn(t, c, his, headset)
		for _, space := range []string{"", "market"} {
			ada.space, bo.space = space, space
			ada.send("own", in+"ball", "label="+his, "ttl=600000").says("denied", "subject")
			ada.send("own", in+"ball", "label="+hers, "ttl=600001").says("denied", "10m0s")
			held := ada.send("own", in+"ball", "label="+hers, "ttl=600000")
			held.want("event", value(""))
			var puts []*call
			for frame := range 30 {
				puts = append(puts, ada.send("owner_put", "id="+held.id, value(fmt.Sprint(frame))))
			}
			for _, put := range puts {
				put.want("ok")
			}
			bo.send("own", in+"ball", "label="+his, "ttl=600000").want("condition_failed", value(hers))
			bo.send("put", in+"ball", value("mine")).want("denied")
			bo.send("put", in+"ball", value("mine"), "keep_ttl=1", "if_version="+bo.do("get", in+"ball").Get("version")).says("denied", "not the owner")
			bo.send("delete", in+"ball/owner", "if_version="+bo.do("get", in+"ball/owner").Get("version")).says("denied", "not the owner")
			ada.do("release", "id="+held.id)
			held = bo.send("own", in+"ball", "label="+his, "ttl=600000")
			held.want("event", value("29"))
			check(t, admin.Space(space).Delete(t.Context(), "{room-"+l.name+"}/ball"+client.OwnerSuffix))
			var late answer
			eventually(t, "Bo's puts end", func() bool {
				late = bo.send("owner_put", "id="+held.id, value("late")).next()
				return late.status != "ok"
			})
			if late.status != "condition_failed" {
				t.Errorf("a former owner's put: %v", late)
			}
			held.want("ok")

			ada.send("add", in+"score", "delta=10").want("ok", "total=10")
			bo.send("add", in+"score", "delta=-11").want("denied")
			bo.send("add", in+"score", "delta=-11", "min=0").want("condition_failed", value("10"))
			bo.send("put", in+"score", value("0")).want("denied")
		}
		ada.send("commit", steps("add delta=-3 min=0 "+in+"score", "append "+value("paid")+" "+in+"chat")...).want("ok", "totals=7 1")
		bo.send("log_append", in+"chat", value("hi")).want("ok", "number=2")
		bo.send("trim", in+"chat", "through=1").want("denied")
		bo.send("retain", in+"chat", "keep=1").want("denied")
		bo.send("delete_log", in+"chat").want("denied")

		chat, bag, wider := ada.send("follow", in+"chat", "after=2"), "name={"+hers+"}/bag", headset
		wider.Read = []string{"{" + hers + "}/"}
		ada.send("get", bag).want("denied")
		ada.grant(wider)
		ada.do("refresh_token")
		ada.do("get", bag)
		bo.do("log_append", in+"chat", value("again"))
		chat.want("event", "number=3")
		ada.grant(headset)
		ada.do("refresh_token")
		ada.send("get", bag).want("denied")
	})
}
