package security

import (
	"io"
	"slices"
	"strings"
	"testing"

	"github.com/theseus-mem/theseus/internal/auth"
	"github.com/theseus-mem/theseus/internal/core/space"
	"github.com/theseus-mem/theseus/internal/lab/cluster/clustertest"
)

func (r redis) expect(command, want string) {
	r.s.t.Helper()
	if got := r.do(command); !strings.HasPrefix(got, want) {
		r.s.t.Errorf("%s: got %q, want %q", command, got, want)
	}
}

// No command may tell about a key that the token can't read, or change one that it can't write.
func redisCommands(s site) {
	r := s.redis()
	r.expect("AUTH "+s.token(auth.Grant{Read: under("resp/r", "resp/both"), Write: under("resp/w", "resp/both")}), "+OK")
	for _, name := range []string{"resp/r", "resp/w", "resp/both"} {
		s.put(name, "41")
	}
	for _, name := range []string{"resp/r", "resp/w"} {
		for _, command := range []string{
			"INCR K", "INCRBYFLOAT K 1", "SETNX K v", "SET K v GET", "SET K v IFEQ 41", "SET K v IFEQ 42", "GETSET K v", "GETDEL K",
			"GETEX K PX 1", "APPEND K v", "SETRANGE K 0 v", "SETBIT K 0 1", "EXPIRE K 0", "PEXPIRE K 1 NX", "PERSIST K", "DELEX K IFEQ 41",
		} {
			r.expect(strings.Replace(command, " K", " "+name, 1), "-NOPERM")
		}
	}
	for _, command := range []string{
		"MGET resp/r resp/w", "EXISTS resp/r resp/w", "TTL resp/w", "TYPE resp/w", "STRLEN resp/w", "GETRANGE resp/w 0 1",
		"DEL resp/both resp/r", "SCAN 0", "SCAN 0 MATCH resp/[r]*",
	} {
		r.expect(command, "-NOPERM")
	}
	// Commands that wait for one key are merged, and each still needs its own rights.
	for key, replies := range map[string][]string{"resp/r": {"$2", "-NOPERM", "$2", "-NOPERM", "-NOPERM"}, "resp/w": {"-NOPERM", "+OK", "-NOPERM", "-NOPERM", "+OK"}} {
		must(io.WriteString(r, strings.Repeat(strings.ReplaceAll("GET K\r\nSET K 777\r\nGET K\r\nINCR K\r\nSET K 41\r\n", " K", " "+key), 3)))(s.t)
		for i, want := range slices.Repeat(replies, 3) {
			if got := r.reply(); !strings.HasPrefix(got, want) {
				s.t.Errorf("reply %d of a pipeline on %s: got %q, want %q", i, key, got, want)
			}
		}
	}
	r.expect("SCAN 0 MATCH resp/r*", "*2")
	if got := s.value("resp/r") + s.value("resp/w") + s.value("resp/both"); got != "414141" {
		s.t.Errorf("the objects now hold %q", got)
	}
}

func redisSubscribers(s site) {
	const keyspace = "__keyspace@0__:"
	r := s.redis()
	r.expect("SUBSCRIBE "+keyspace+"{heard}/a", "-NOAUTH")
	r.expect("AUTH "+s.token(auth.Grant{Read: under("{heard}/"), Limits: auth.Limits{Watches: 2}}), "+OK")
	r.expect("SUBSCRIBE "+keyspace+"{heard}/a "+keyspace+"secret", "-NOPERM")
	r.expect("PSUBSCRIBE "+keyspace+"{heard}*", "-NOPERM")
	r.expect("SUBSCRIBE "+keyspace+"{heard}/a", "*3")
	r.expect("PSUBSCRIBE "+keyspace+"{heard}/b*", "*3")
	r.expect("SUBSCRIBE "+keyspace+"{heard}/c", "-UNAVAILABLE")

	// A narrower token ends the connection, rather than let it hear of the next change.
	for _, name := range []string{"{heard}/a", "{heard}/b"} {
		r := s.redis()
		r.expect("AUTH "+s.token(auth.Grant{Subject: name, Read: under("{heard}/")}), "+OK")
		r.expect(map[bool]string{true: "SUBSCRIBE " + keyspace + name, false: "PSUBSCRIBE " + keyspace + name + "*"}[name == "{heard}/a"], "*3")
		r.expect("AUTH "+s.token(auth.Grant{Subject: name, Read: under("other")}), "+OK")
		s.put(name, "unheard")
		if rest, err := io.ReadAll(r.in); len(rest) > 0 || err != nil {
			s.t.Errorf("after its token was narrowed, a subscriber of %s got %q, %v", name, rest, err)
		}
	}
}

// The worst pattern takes milliseconds for one name, which must count against its token.
func redisPatterns(s site) {
	const place = "{costly}/"
	long, costly := strings.Repeat("a", 1000)+"b", place+"*["+strings.Repeat("a", 2000)+"]b"
	login := func(subject string) redis {
		r := s.redis()
		r.expect("AUTH "+s.token(auth.Grant{Subject: subject, Read: under(place), Limits: auth.Limits{BytesPerSecond: 100 << 10}}), "+OK")
		return r
	}
	s.put(place+"1"+long, "v")
	s.put(place+"2"+long, "v")
	scanner := login("scanner")
	scanner.expect("SCAN 0 MATCH "+place+"*a[a-c]", "*2")
	scanner.expect("SCAN 0 MATCH "+costly, "-UNAVAILABLE")

	listener := login("listener")
	listener.expect("PSUBSCRIBE __keyspace@0__:"+costly, "*3")
	s.put(place+"1"+long, "w")
	listener.reply()
	login("listener").expect("GET "+place, "-UNAVAILABLE")
}

func TestRedisPatternsKeepToTheSelectedSpace(t *testing.T) {
	s := visit(t, clustertest.Start(t, options()))
	for _, in := range []string{"paris", "rome"} {
		must(s.admin.CreateSpace(bounded(t), space.Space{Name: in, Shards: 1}))(t)
	}
	must(s.admin.Space("paris").Put(bounded(t), "{room}/"+strings.Repeat("f", 100), nil))(t)
	token := s.token(auth.Grant{Read: under(""), Spaces: []string{"paris", "rome"}})
	r := s.redis()
	r.expect("AUTH "+token, "+OK")
	r.expect("SELECT 1", "+OK")
	r.expect("SCAN 0 MATCH {room}/*[0123456789abcdef]", "*2")

	const subscribe = "PSUBSCRIBE __keyspace@*__:{room}/*\r\n"
	conn := s.connect(s.RESP, s.tls)
	io.WriteString(conn, "HELLO 3 AUTH default "+token+"\r\nSELECT 1\r\n"+subscribe+"SELECT 2\r\n"+subscribe+"QUIT\r\n")
	if replies, _ := io.ReadAll(conn); strings.Count(string(replies), "psubscribe") != 1 {
		t.Errorf("only the first subscription should be confirmed: %q", replies)
	}
}

func TestASubscriptionBeyondATokensBytesGetsAnError(t *testing.T) {
	s := visit(t, clustertest.Start(t, options()))
	r := s.redis()
	r.expect("AUTH "+s.token(auth.Grant{Read: under(""), Limits: auth.Limits{Bytes: 1000}}), "+OK")
	r.expect("SUBSCRIBE __keyspace@0__:x", "-UNAVAILABLE")
}
