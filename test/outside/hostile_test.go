package outside

import (
	"context"
	binenc "encoding/binary"
	"fmt"
	"hash/crc32"
	"math"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protowire"
)

// TestForgedRetriesHurtNobodyElse has hostile clients write the hot objects with one id
// and with any times that a server will take. Others park writes whose tag ranges begin far in
// the future. The history must stay atomic, and no honest call may fail.
func TestForgedRetriesHurtNobodyElse(t *testing.T) {
	needLong(t)
	eachSeed(t, func(t *testing.T, r *rand.Rand, sh shape) {
		c := startCluster(t, evidence(t), sh)
		c.timeout = generous
		for _, s := range c.all() {
			parker := &socketDriver{site: &site{tokenFile: c.tokenFile, tls: c.tls, web: c.web,
				http: func() []string { return []string{loopback(s.port + 2)} }}}
			defer parker.Close()
			if err := parker.park(t, 1000); err != nil {
				t.Fatal(err)
			}
		}
		time.Sleep(2 * time.Second)
		l := startLoad(t, c.site)
		l.startAtomics()
		var applied atomic.Int64
		for i := range 16 {
			l.clients.Go(func() {
				d := &socketDriver{site: l.site, forge: anyRetry}
				defer d.Close()
				for rest(l.running, 5*time.Millisecond) {
					o := op{name: l.hot(i % hotObjects), kind: put, value: l.numbers.Add(1), outcome: unknown, start: l.now()}
					_ = d.call(soon(t, 300*time.Millisecond), &o) // a refusal as invalid leaves it unknown
					o.end, o.driver = l.now(), "forged"
					l.add(o)
					if o.outcome == ok {
						applied.Add(1)
					}
				}
			})
		}
		time.Sleep(*duration)
		l.halt()
		if applied.Load() == 0 {
			t.Error("no forged write was applied, which shows nothing")
		}
		l.checkNoneFailed(0, func(op) bool { return true })
		l.finishInto(c.dir)
	})
}

// retry is field 12 of a request. The cluster clock is close to this machine's.
func retry(born, from, until uint64) []byte {
	fields := withBytes(nil, 1, make([]byte, 16))
	for i, t := range []uint64{born, from, until} {
		fields = protowire.AppendFixed64(protowire.AppendTag(fields, protowire.Number(2+i), protowire.Fixed64Type), t)
	}
	return withBytes(nil, 12, fields)
}

func clockIn(d time.Duration) uint64 { return uint64(time.Now().Add(d).UnixMicro()) }

func anyRetry() []byte {
	near := func() uint64 { return clockIn(rand.N(400*time.Millisecond) - 200*time.Millisecond) }
	born := anyOf([]uint64{1, clockIn(-time.Hour), clockIn(-time.Second), near(), near(), clockIn(time.Hour)})
	from := anyOf([]uint64{0, 0, 0, born + 1, near(), clockIn(0), clockIn(time.Hour), math.MaxUint64 - 1})
	return retry(born, from, anyOf([]uint64{max(born, from) + 1, near(), clockIn(time.Second), clockIn(24 * time.Hour), math.MaxUint64}))
}

// park sends writes that claim to follow an attempt whose tag range has most of a minute to run.
func (d *socketDriver) park(t *testing.T, writes int) error {
	err := d.connect(bounded(t))
	for i := 0; i < writes && err == nil; i++ {
		frame := withNumber(withNumber(withNumber(nil, 1, uint64(100+i)), 2, opOf[put]), 4, 60_000)
		frame = append(withBytes(frame, 3, fmt.Append(nil, "parked/", i)), retry(clockIn(0), clockIn(50*time.Second), clockIn(55*time.Second))...)
		frame = append(frame, d.binding()...)
		frame = protowire.AppendFixed32(protowire.AppendTag(frame, 5, protowire.Fixed32Type), crc32.Checksum([]byte("x"), castagnoli))
		frame = withBytes(frame, 15, []byte("x"))
		_, err = d.conn.Write(append(binenc.BigEndian.AppendUint32(nil, uint32(len(frame))), frame...))
	}
	return err
}

func soon(t *testing.T, d time.Duration) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), d)
	time.AfterFunc(d, cancel)
	return ctx
}
