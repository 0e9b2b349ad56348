package conformance

import (
	"strings"
	"testing"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/core/space"
	"github.com/theseus-mem/theseus/internal/lab/cluster/clustertest"
)

func TestSpaces(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, options(6))
	admin := must(client.Dial(t.Context(), c.Target()))(t)
	t.Cleanup(func() { admin.Close() })
	each(t, func(t *testing.T, l *language) {
		target, name := l.target("http", c.Servers()[0]), "name={"+l.name+"}/é"
		d := l.start(t).connect(target, "region=b")
		for _, d.space = range []string{l.name, "No Name", l.name + "\x00x"} {
			for _, verb := range []string{"get", "put", "delete", "get_place", "watch", "watch_place"} {
				d.send(verb, name).want("no_such_space")
			}
		}
		eventually(t, "the space is made", func() bool {
			_, err := admin.CreateSpace(t.Context(), space.Space{Name: l.name, Shards: 16})
			return err == nil
		})
		apart(d, admin)
		d.space = l.name
		everyCall(t, d)
		d.do("put", "name="+strings.Repeat("n", client.MaxName))

		walker := l.start(t).connect(target, "region=b")
		walker.space = l.name
		following(walker, c)
	})
}

// apart uses the same names in two spaces, over one connection.
func apart(d *driver, admin *client.Client) {
	place := "{" + d.language.name + "}/"
	ball, spaces := place+"é", []string{"default", d.language.name}
	for _, d.space = range spaces {
		watch := d.send("watch_place", "name="+place)
		watch.want("event", "-@"+ball)
		d.send("get", "name="+ball).want("ok", "-value")
		d.do("put", "name="+ball, value("first"), "if=absent")
		watch.want("event", "@"+ball+"="+hexOf("first"))
		owner := d.send("own", "name="+ball, "label=ada", "ttl=60000")
		owner.want("event", value("first"))
		d.do("owner_put", "id="+owner.id, value(d.space))
		d.send("get", "name="+ball+client.OwnerSuffix).want("ok", value("ada"))
	}
	for _, d.space = range spaces {
		if got := must(admin.Space(d.space).Get(d.t.Context(), ball))(d.t); string(got.Value) != d.space {
			d.t.Errorf("in %s, another client reads %q", d.space, got.Value)
		}
		d.send("get_place", "name="+place).want("ok", "@"+ball+"="+hexOf(d.space))
		if d.language.name != "csharp" {
			d.send("get_many", "name="+ball).want("ok", "@"+ball+"="+hexOf(d.space))
			d.send("list", "name="+place).want("ok", "@"+ball+"=")
		}
	}
	if d.language.name != "csharp" {
		if all := d.send("list", "name=").want("ok", "@"+ball+"=", "@"+ball+client.OwnerSuffix+"="); len(all.Values) != 2 {
			d.t.Errorf("the space has %v", all)
		}
	}
}
