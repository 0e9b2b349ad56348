package outside

import (
	"bytes"
	binenc "encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/theseus-mem/theseus/client"
)

const (
	actionPut     = 1
	forgedObjects = 6
)

// TestForgedUpdatesAndExpirySpoilNothing sends bursts of attempts with few ids, odd times and odd times to live,
// in any order and to any server. Half come with a token that may only write. Honest clients use the same objects
// meanwhile. No server may stop, and afterwards every object must work as usual. Odd seeds add faults.
func TestForgedUpdatesAndExpirySpoilNothing(t *testing.T) {
	eachSeed(t, func(t *testing.T, r *rand.Rand, sh shape) {
		if !*long && sh.seed != *first {
			t.Skip("needs -long")
		}
		sh.secure = true
		c := startCluster(t, evidence(t), sh)
		c.timeout = generous
		l := newLoad(t, c.site)
		writeOnly := &site{tokenFile: filepath.Join(c.dir, "write-only"), tls: c.tls, web: c.web, http: c.http}
		if err := os.WriteFile(writeOnly.tokenFile, []byte(c.sign("--subject", "forger", "--write", "")), 0o600); err != nil {
			t.Fatal(err)
		}
		var codes [16]atomic.Int64
		var values sync.Map // by name and version
		for i := range 8 {
			l.repeat(0, 30*time.Millisecond, func(driver) { forgeBurst(t, []*site{writeOnly, c.site}[i%2], i%2 == 0, &codes) })
			l.repeat(i, 10*time.Millisecond, func(d driver) { l.do(d, anyOf([]kind{get, put}), l.hot(i%hotObjects)) })
			l.repeat(0, 10*time.Millisecond, func(driver) {
				name := fmt.Sprint("forged/", rand.IntN(forgedObjects))
				got, err := anyOf(l.natives).Get(soon(t, generous), name)
				if other, _ := values.LoadOrStore(name+string(got.Version), string(got.Value)); other != string(got.Value) {
					t.Errorf("version %x of %s has the values %q and %q", got.Version, name, other, got.Value)
				} else if l.outcomeOf(err) != ok && sh.seed%2 == 0 {
					t.Errorf("%s can't be read: %v", name, err)
				}
			})
		}
		if storm := newChaos(c, l); sh.seed%2 == 1 {
			storm.run(r, only("kill", "pause", "isolate", "slow", "drain", "power cut"), *duration)
		} else if *long {
			time.Sleep(*duration)
		} else {
			time.Sleep(*duration / 5)
		}
		if l.halt(); sh.seed%2 == 0 {
			l.checkNoneFailed(0, func(op) bool { return true })
		}
		for code := range codes {
			if n := codes[code].Load(); n > 0 || code == codeOK {
				t.Logf("code %d: %d", code, n)
			}
		}
		if codes[codeOK].Load() == 0 {
			t.Error("no forged write was applied, which shows nothing")
		}
		c.await("the cluster to settle", c.settled)
		var objects sync.WaitGroup
		for i := range forgedObjects {
			objects.Go(func() {
				name, last := fmt.Sprint("forged/", i), error(nil)
				// A forged attempt that is still under way may land during a try.
				if !until(soon(t, generous), func() bool { last = worksAsUsual(t, anyOf(l.natives), name); return last == nil }) {
					t.Errorf("%s: %v", name, last)
				}
			})
		}
		objects.Wait()
		l.finishInto(c.dir)
	})
}

// worksAsUsual puts, adds, and waits for the object to expire.
func worksAsUsual(t *testing.T, db *client.Client, name string) error {
	const ttl = 2 * time.Second
	ctx := soon(t, generous)
	if _, err := db.Put(ctx, name, []byte("1"), client.TTL(ttl)); err != nil {
		return err
	}
	due := time.Now().Add(ttl + clockSlack)
	if total, err := db.Add(ctx, name, 1); err != nil || total != 2 {
		return fmt.Errorf("one and one made %d: %v", total, err)
	}
	time.Sleep(time.Until(due))
	if got, err := db.Get(ctx, name); !errors.Is(err, client.ErrNotFound) {
		return fmt.Errorf("after its time it holds %q for another %v: %v", got.Value, got.TTL(), err)
	}
	return nil
}

// forgeBurst sends shuffled attempts at a few writes over two connections, and counts the answers.
func forgeBurst(t *testing.T, s *site, writeOnly bool, codes *[16]atomic.Int64) {
	var attempts [][]byte
	for range 1 + rand.IntN(20) {
		attempts = append(attempts, forgeAttempts()...)
	}
	rand.Shuffle(len(attempts), func(i, j int) { attempts[i], attempts[j] = attempts[j], attempts[i] })
	var connections sync.WaitGroup
	defer connections.Wait()
	for share := range slices.Chunk(attempts, 1+len(attempts)/2) {
		connections.Go(func() {
			d := &socketDriver{site: s}
			defer d.Close()
			if d.connect(soon(t, 2*time.Second)) != nil {
				return
			}
			var frames []byte
			for i, fields := range share {
				frame := slices.Concat(withNumber(withNumber(nil, 1, uint64(100+i)), 4, anyOf([]uint64{1, 20, 500, 500})), fields, d.binding())
				frames = append(binenc.BigEndian.AppendUint32(frames, uint32(len(frame))), frame...)
			}
			_ = d.conn.SetDeadline(time.Now().Add(time.Second)) // it can't fail
			_, err := d.conn.Write(frames)
			for left := len(share); left > 0 && err == nil; {
				var size uint32
				_ = binenc.Read(d.conn, binenc.BigEndian, &size) // a failure leaves the size zero
				frame := make([]byte, size)
				if _, err = io.ReadFull(d.conn, frame); err != nil || size == 0 {
					return
				}
				if r := parseResponse(frame); r.id >= 100 {
					if left--; writeOnly && len(r.value) > 0 {
						t.Errorf("a token that may only write was told %q", r.value)
					}
					codes[r.code%16].Add(1)
				}
			}
		})
	}
}

// forgeAttempts makes attempts with one id. Most keep their arguments and their birth, and follow the one before.
func forgeAttempts() (attempts [][]byte) {
	near := func() uint64 { return clockIn(40*time.Millisecond - rand.N(300*time.Millisecond)) }
	name, id, request := fmt.Append(nil, "forged/", rand.IntN(forgedObjects)), bytes.Repeat([]byte{byte(rand.IntN(3))}, 16), forgeRequest()
	born := anyOf([]uint64{1, clockIn(-time.Hour), clockIn(-10 * time.Second), clockIn(-9 * time.Second), clockIn(-time.Second), near(), near(), near(), clockIn(0) &^ 0xfffff})
	var from uint64
	for range 1 + rand.IntN(5) {
		if rand.IntN(8) == 0 {
			request = forgeRequest()
		}
		if rand.IntN(4) == 0 {
			from = anyOf([]uint64{0, born + 1, near(), clockIn(-time.Second)})
		}
		until := anyOf([]uint64{max(born, from) + 1, near(), near(), clockIn(-1900 * time.Millisecond), clockIn(time.Second), clockIn(time.Second), math.MaxInt64, math.MaxUint64})
		attempts = append(attempts, slices.Concat(withBytes(nil, 3, name), request, retry(born, from, until), withBytes(nil, 12, withBytes(nil, 1, id))))
		if until < clockIn(time.Second/2) {
			from = until
		}
	}
	return attempts
}

func forgeRequest() []byte {
	const century = 100 * 365 * 24 * 3600 * 1000
	ttl := anyOf([]uint64{0, 1, 1, 2, 20, 100, 500, century, century + 1, math.MaxInt64 / 1000, math.MaxInt64, math.MaxUint64})
	value := fmt.Append(nil, anyOf([]int64{rand.Int64N(1 << 40), rand.Int64N(1 << 40), math.MaxInt64, math.MinInt64}))
	switch rand.IntN(6) {
	case 0:
		return withNumber(nil, 2, opOf[del])
	case 1, 2:
		return updateRequest(withNumber(withNumber(nil, 1, actionPut), 5, ttl), value)
	case 3:
		return updateRequest(withNumber(withNumber(nil, 1, actionPut), 6, 1), value) // it keeps the expiry
	}
	update := withNumber(withNumber(withNumber(nil, 1, 1+rand.Uint64N(4)), 2, anyOf([]uint64{0, 0, 0, 1, 2, 3, 4})), 5, anyOf([]uint64{0, ttl}))
	update = withNumber(update, 4, anyOf([]uint64{0, 0, 2, math.MaxUint64, math.MaxUint64 - 1}))
	if rand.IntN(5) == 0 {
		update = withBytes(update, 3, bytes.Repeat([]byte{anyOf([]byte{0, 0xff})}, rand.IntN(40)))
	}
	return updateRequest(update, value)
}

func updateRequest(update, value []byte) []byte {
	request := withBytes(withBytes(withNumber(nil, 2, opUpdate), 30, update), 15, value)
	return protowire.AppendFixed32(protowire.AppendTag(request, 5, protowire.Fixed32Type), crc32.Checksum(value, castagnoli))
}

// TestALateEstimateOfTheClockShortensNoLife puts with the times of a client that has read the cluster
// clock from an answer which was long on its way. A put that succeeds must last for its time to live.
func TestALateEstimateOfTheClockShortensNoLife(t *testing.T) {
	const ttl = time.Minute
	c := startCluster(t, evidence(t), shape{replicas: 3, servers: 3, shards: 2, rtt: "a-b=4,b-c=8,a-c=12"})
	db, d := newLoad(t, c.site).natives[0], &socketDriver{site: c.site}
	defer d.Close()
	if err := d.connect(bounded(t)); err != nil {
		t.Fatal(err)
	}
	for _, late := range []time.Duration{0, time.Second, 2 * time.Second} {
		name, began := fmt.Sprint("late/", late), time.Now()
		request := updateRequest(withNumber(withNumber(nil, 1, actionPut), 5, uint64(ttl.Milliseconds())), []byte("here"))
		r, err := d.exchange(bounded(t), slices.Concat(withBytes(request, 3, []byte(name)), retry(clockIn(-late), 0, clockIn(time.Second/2-late)), d.binding()))
		if err == nil && r.code == codeUnavailable {
			continue
		}
		got, err := db.Get(bounded(t), name)
		if early := began.Add(ttl).Sub(got.Expires); err != nil || early > clockSlack {
			t.Errorf("with an estimate that is %v late, the object expires %v early (%v)", late, early, err)
		}
	}
}
