package security

import (
	"bytes"
	"context"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"crypto/tls"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"io"
	"net"
	"regexp"
	"sync"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/auth"
	"github.com/theseus-mem/theseus/internal/frontend/frame"
	"github.com/theseus-mem/theseus/internal/lab/cluster/clustertest"
	pb "github.com/theseus-mem/theseus/internal/wire/clientpb"
)

// recordSealer writes TLS 1.3 records by hand, since crypto/tls can't be asked for a KeyUpdate.
type recordSealer struct {
	secret, iv []byte
	aead       cipher.AEAD
	sequence   uint64
}

func expandLabel(secret []byte, label string, size int) []byte {
	key, _ := hkdf.Expand(sha256.New, secret, string([]byte{0, byte(size), byte(6 + len(label))})+"tls13 "+label+"\x00", size)
	return key
}

func (k *recordSealer) use(secret []byte) {
	block, _ := aes.NewCipher(expandLabel(secret, "key", 16))
	k.aead, _ = cipher.NewGCM(block)
	k.secret, k.iv, k.sequence = secret, expandLabel(secret, "iv", 12), 0
}

func (k *recordSealer) seal(to []byte, kind byte, content []byte) []byte {
	header := binary.BigEndian.AppendUint16([]byte{23, 3, 3}, uint16(len(content)+17))
	nonce := bytes.Clone(k.iv)
	binary.BigEndian.PutUint64(nonce[4:], binary.BigEndian.Uint64(nonce[4:])^k.sequence)
	k.sequence++
	return k.aead.Seal(append(to, header...), nonce, append(bytes.Clone(content), kind), header)
}

// prepareKeyUpdates says hello, and returns size bytes to send next: valid KeyUpdate messages, and now and then a byte of a ping.
func prepareKeyUpdates(s site, token string, size int) (socket net.Conn, records []byte) {
	var keyLog bytes.Buffer
	config := s.tls.Clone()
	config.KeyLogWriter = &keyLog
	conn := s.connect(s.Address, config).(*tls.Conn)
	if check(s.t, conn.Handshake()); conn.ConnectionState().CipherSuite != tls.TLS_AES_128_GCM_SHA256 {
		s.t.Skip("this test seals only with AES-128-GCM")
	}
	var k recordSealer
	k.use(must(hex.DecodeString(regexp.MustCompile(`CLIENT_TRAFFIC_SECRET_0 \w+ (\w+)`).FindStringSubmatch(keyLog.String())[1]))(s.t))
	encode := func(req *pb.Request) []byte {
		req.Id = 1
		return frame.NewBatch().AddHead(req, nil, false)
	}
	socket = conn.NetConn()
	must(socket.Write(k.seal(nil, 23, append([]byte{frame.Magic}, encode(hello(token))...))))(s.t)
	if res := s.frames(conn).next(); res.Code != ok {
		s.t.Fatal(res.Error)
	}
	socket.SetDeadline(time.Time{})
	go io.Copy(io.Discard, conn)
	ping := encode(&pb.Request{Op: pb.Op_OP_PING, Value: make([]byte, 1000)})
	for i := 0; len(records) < size || i%len(ping) != 0; i++ {
		records = k.seal(records, 23, ping[i%len(ping):][:1])
		for range 15 {
			records = k.seal(records, 22, []byte{24, 0, 0, 1, 0}) // key_update, update_not_requested
			k.use(expandLabel(k.secret, "traffic upd", 32))
		}
	}
	return socket, records
}

// A token with no rights at all, on the 16 connections that it may have at each of two servers.
func TestKeyUpdatesStallNoServer(t *testing.T) {
	if !*full {
		t.Skip("needs -full")
	}
	c := clustertest.Start(t, options())
	s := visit(t, c)
	token := s.token(auth.Grant{})
	type flood struct {
		socket  net.Conn
		records []byte
	}
	floods := make([]flood, 2*auth.DefaultLimits.Connections)
	var all sync.WaitGroup
	for i := range floods {
		s := s
		s.Server = c.Running()[i%2]
		all.Go(func() { floods[i].socket, floods[i].records = prepareKeyUpdates(s, token, 3<<20) })
	}
	all.Wait()

	// The bystander may use any server, and has the default deadline of five seconds.
	db := must(client.Dial(bounded(t), c.Target(), c.Login()...))(t)
	defer db.Close()
	var mu sync.Mutex
	var calls, failed int
	var slowest time.Duration
	var example error
	began := time.Now()
	for _, f := range floods {
		go f.socket.Write(f.records)
	}
	for i := 0; time.Since(began) < 12*time.Second; i++ {
		all.Go(func() {
			start := time.Now()
			_, err := db.Put(context.Background(), fmt.Sprint("by/", i), []byte("v"))
			mu.Lock()
			defer mu.Unlock()
			if calls, slowest = calls+1, max(slowest, time.Since(start)); err != nil {
				failed, example = failed+1, err
			}
		})
		time.Sleep(50 * time.Millisecond)
	}
	all.Wait()
	t.Logf("%d MB were sent on each of %d connections; of a bystander's %d puts %d failed, and the slowest took %v", len(floods[0].records)>>20, len(floods), calls, failed, slowest.Round(time.Millisecond))
	if failed > 0 || slowest > 2*time.Second {
		t.Errorf("a token with no rights stopped the cluster: %v", example)
	}
}
