package conformance

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/auth"
	"github.com/theseus-mem/theseus/internal/lab/cluster/clustertest"
	"github.com/theseus-mem/theseus/internal/ops/credentials"
	pb "github.com/theseus-mem/theseus/internal/wire/clientpb"
)

func TestGetManyKeepsToItsTokensLimits(t *testing.T) {
	t.Parallel()
	opts := options(3)
	opts.Secure, opts.RTT = true, ""
	c := clustertest.Start(t, opts)
	ca := filepath.Join(c.Credentials(), credentials.CAFile)
	each(t, func(t *testing.T, l *language) {
		if l.name == "csharp" {
			t.Skip("it has no GetMany")
		}
		const rate = 100
		file := filepath.Join(t.TempDir(), "token")
		grant := auth.Grant{Subject: l.name, Expires: time.Now().Add(time.Hour), Read: []string{""}, Limits: auth.Limits{RequestsPerSecond: rate}}
		check(t, os.WriteFile(file, []byte(must(credentials.Token(c.Credentials(), grant))(t)), 0o600))
		d := l.trusting(t, ca).connect(l.target("https", c.Servers()...), "ca_file="+ca, "token_file="+file)
		d.do("get_many", numberedNames(4*rate))
		d.do("get", "name=other")
	})
}

func numberedNames(n int) string {
	var names []string
	for i := range n {
		names = append(names, fmt.Sprint(i))
	}
	return "name=" + strings.Join(names, ",")
}

func TestGetManyStaysNarrowWhileAnswersAreSlow(t *testing.T) {
	t.Parallel()
	each(t, func(t *testing.T, l *language) {
		if l.name == "csharp" {
			t.Skip("it has no GetMany")
		}
		server := newFakes(t, nil, "a")[0]
		d := l.start(t).connect(server.target(l))
		d.send("get_many", numberedNames(1000))
		first := server.next(pb.Op_OP_GET)
		for range 127 {
			server.next(pb.Op_OP_GET)
		}
		time.Sleep(10 * time.Millisecond) // so one answer is under 128 a second
		first.reply(found("1", 1))
		server.next(pb.Op_OP_GET)
		d.send("put", "name=pose", value("1"))
		server.next(pb.Op_OP_PUT)
	})
}
