package conformance

import (
	"fmt"
	"strings"
	"testing"

	"github.com/theseus-mem/theseus/internal/lab/cluster/clustertest"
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
