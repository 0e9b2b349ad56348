package faults

import (
	"crypto/tls"
	"fmt"
	"net"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/auth"
	"github.com/theseus-mem/theseus/internal/frontend/frame"
	"github.com/theseus-mem/theseus/internal/lab/cluster"
	"github.com/theseus-mem/theseus/internal/ops/credentials"
	pb "github.com/theseus-mem/theseus/internal/wire/clientpb"
)

// One headset has a token that can only read, with the default limits: 16 MiB of unsent answers, and 40 MiB of watched values.
// It reads its 16 connections slowly, and keeps watching and unwatching objects of 64 KB, at under its 32 MiB a second.
func TestUnwatchedEventsAreFreed(t *testing.T) {
	if !*full {
		t.Skip("needs -full")
	}
	const connections, objects, size, round = 16, 96, 64 << 10, 200 * time.Millisecond
	const allowed, lethal = 500 << 20, 2 << 30
	c := start(t, cluster.Options{Shards: 8, Secure: true})
	s, db := c.Servers()[0], dial(t, c.Target(), c.Login()...)
	for i := range objects {
		_, err := db.Put(bounded(t), fmt.Sprint("plaza/", i), make([]byte, size))
		must(t, err)
	}
	token, err := credentials.Token(c.Credentials(), auth.Grant{Subject: "headset-17", Expires: time.Now().Add(time.Hour), Read: []string{"plaza/"}})
	must(t, err)
	config, err := c.TLS()
	must(t, err)
	send := func(conn net.Conn, request *pb.Request) {
		batch := frame.NewBatch()
		batch.Add(request, nil)
		conn.SetWriteDeadline(time.Now().Add(time.Second))
		_ = batch.Send(conn) // the server may cut this client off
	}
	var conns []net.Conn
	for range connections {
		tcp, err := net.Dial("tcp", s.Address)
		must(t, err)
		defer tcp.Close()
		must(t, tcp.(*net.TCPConn).SetReadBuffer(32<<10))
		conn := tls.Client(tcp, config)
		conn.Write([]byte{frame.Magic})
		send(conn, &pb.Request{Id: 1, Op: pb.Op_OP_HELLO, Hello: &pb.Hello{Version: frame.Version, Token: token}})
		go func() { // 64 KB a second, which is enough not to count as stuck
			for buffer := make([]byte, 16<<10); ; {
				n, err := conn.Read(buffer)
				if err != nil {
					return
				}
				time.Sleep(time.Duration(n) * time.Second / (64 << 10))
			}
		}()
		conns = append(conns, conn)
	}

	before, began := s.Process().Usage().Memory, time.Now()
	peak := before
	for id := uint64(2); time.Since(began) < 80*time.Second && peak < lethal; id += objects {
		for i := range uint64(objects) {
			send(conns[i%connections], &pb.Request{Id: id + i, Op: pb.Op_OP_WATCH, Name: fmt.Append(nil, "plaza/", i)})
		}
		time.Sleep(round * 3 / 4)
		for i := range uint64(objects) {
			send(conns[i%connections], &pb.Request{Id: id + i, Op: pb.Op_OP_UNWATCH})
		}
		time.Sleep(round / 4)
		peak = max(peak, s.Process().Usage().Memory)
	}
	report := fmt.Sprintf("in %v one token took the server from %.0f MB to %.0f MB; it counts %.0f bytes for clients, %v watched objects and %v refusals",
		time.Since(began).Round(time.Second), before/1e6, peak/1e6, c.metric(s, "theseus_client_buffer_bytes"), c.metric(s, "theseus_watched"), c.metric(s, "theseus_client_refusals_total"))
	if peak-before > allowed {
		t.Error(report)
	} else {
		t.Log(report)
	}
}
