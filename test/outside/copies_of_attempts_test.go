package outside

import (
	"hash/crc32"
	"math/rand/v2"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protowire"
)

// TestAReplayedAttemptIsNeverApplied puts a value, overwrites it, and then sends the very bytes of
// the put again: on its own connection, and on a new one to every server. Its tag range is still running.
func TestAReplayedAttemptIsNeverApplied(t *testing.T) {
	eachSeed(t, func(t *testing.T, _ *rand.Rand, sh shape) {
		if !*long && sh.seed != *first {
			t.Skip("needs -long")
		}
		c := startCluster(t, evidence(t), sh)
		dial := func(s *server) *socketDriver {
			d := &socketDriver{site: &site{tokenFile: c.tokenFile, tls: c.tls, web: c.web,
				http: func() []string { return []string{loopback(s.port + 2)} }}}
			t.Cleanup(d.Close)
			if err := d.connect(bounded(t)); err != nil {
				t.Fatal(err)
			}
			return d
		}
		send := func(d *socketDriver, id uint64, fields []byte) response {
			d.id = id - 1
			r, err := d.exchange(bounded(t), fields)
			if err != nil {
				t.Fatal(err)
			}
			return r
		}
		putting := func(value string) []byte {
			fields := withBytes(withNumber(nil, 2, opOf[put]), 3, []byte("replayed"))
			fields = protowire.AppendFixed32(protowire.AppendTag(fields, 5, protowire.Fixed32Type), crc32.Checksum([]byte(value), castagnoli))
			return withBytes(fields, 15, []byte(value))
		}

		own, other := dial(c.all()[0]), dial(c.all()[1])
		born := clockIn(-time.Second)
		attempt := append(append(putting("first"), retry(born, 0, clockIn(time.Minute))...), own.binding()...)
		if r := send(own, 2, attempt); r.code != codeOK {
			t.Fatalf("the put: %+v", r)
		}
		if r := send(other, 2, putting("second")); r.code != codeOK {
			t.Fatalf("the later put: %+v", r)
		}
		replayers := []*socketDriver{own}
		for _, s := range c.all() {
			replayers = append(replayers, dial(s))
		}
		for i, d := range replayers {
			if r := send(d, 2, attempt); r.code != codeUnknown {
				t.Errorf("replay %d is answered with code %d", i, r.code)
			}
			if r := send(other, other.id+1, withBytes(withNumber(nil, 2, opOf[get]), 3, []byte("replayed"))); string(r.value) != "second" {
				t.Fatalf("after replay %d a read returns %q: %s", i, r.value, r.complaint)
			}
		}
	})
}
