package security

import (
	"crypto/tls"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/theseus-mem/theseus/internal/auth"
	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/lab/cluster"
	"github.com/theseus-mem/theseus/internal/lab/cluster/clustertest"
	"github.com/theseus-mem/theseus/internal/ops/credentials"
)

func strangeServers(s site) {
	for _, secure := range []bool{false, true} {
		opts := options()
		opts.Secure = secure
		stranger := must(clustertest.New(s.t, opts).AddSpec(bounded(s.t), cluster.Spec{Region: "a", Join: s.cluster.Addresses()}))(s.t)
		observer, complaint := s.Server, "turned a connection away"
		if secure {
			observer, complaint = stranger, "has it the same credentials?"
		}
		eventually(s.t, "the stranger has tried", func() bool { return strings.Contains(observer.LogTail(), complaint) })
		time.Sleep(time.Second) // for more tries
		ours, theirs := must(s.Status(bounded(s.t)))(s.t), must(stranger.Status(bounded(s.t)))(s.t)
		if len(ours.Servers) != 3 || len(theirs.Servers) != 1 || theirs.Cluster != "" {
			s.t.Errorf("the cluster sees %+v, and the stranger %+v", ours.Servers, theirs)
		}
	}
}

func clientAsServer(s site) {
	if !s.heardAsServer("theseus-peer", s.cluster.Credentials(), 'L') {
		s.t.Fatal("even a server was not heard, so this proves nothing")
	}
	for _, first := range []byte("LG") {
		for _, protocol := range []string{"", "theseus-peer"} {
			for _, folder := range []string{"", otherCluster(s.t)} {
				if s.heardAsServer(protocol, folder, first) {
					s.t.Errorf("%c was heard with protocol %q and the certificate in %q", first, protocol, folder)
				}
			}
		}
	}
}

func injectedGossip(s site) {
	if !s.answersGossip(s.cluster.Credentials(), waitLimit) {
		s.t.Fatal("even the right key got no answer, so this proves nothing")
	}
	for _, folder := range []string{"", otherCluster(s.t)} {
		if s.answersGossip(folder, 2*time.Second) {
			s.t.Errorf("gossip was answered under the key in %q", folder)
		}
	}
}

// heardAsServer begins a server's greeting, and sees whether the rest is waited for.
func (s site) heardAsServer(protocol, folder string, first byte) bool {
	config := s.tls.Clone()
	if protocol != "" {
		config.NextProtos = []string{protocol}
	}
	if folder != "" {
		path := filepath.Join(folder, credentials.ServerDir, auth.KeysFile)
		certificate := must(tls.LoadX509KeyPair(path, path))(s.t)
		config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &certificate, nil }
	}
	conn := s.connect(s.Address, config)
	conn.Write([]byte{first})
	conn.SetReadDeadline(time.Now().Add(3 * time.Second))
	_, err := io.ReadAll(conn)
	return errors.Is(err, os.ErrDeadlineExceeded)
}

// answersGossip sends a well-formed ping, sealed with a folder's key or not at all.
func (s site) answersGossip(folder string, wait time.Duration) bool {
	text := func(s string) string { return string([]byte{0xa0 | byte(len(s))}) + s } // in MessagePack
	id := must(quorum.ParseServerID(s.ID()))(s.t)
	socket := must(net.ListenPacket("udp", "127.0.0.1:0"))(s.t)
	defer socket.Close()
	port := binary.BigEndian.AppendUint16(nil, uint16(socket.LocalAddr().(*net.UDPAddr).Port))
	packet := binary.BigEndian.AppendUint64([]byte{5, 0, 0, 0, 0, 0, 0, 0, 9}, uint64(id)) // format, from, to
	packet = append(packet, make([]byte, 8+4)...)                                          // cluster, digest
	packet = append(packet, "\x00\x84"+text("SeqNo")+"\x01"+text("SourceAddr")+text("\x7f\x00\x00\x01")+
		text("SourcePort")+"\xcd"+string(port)+text("SourceNode")+text(quorum.ServerID(9).String()+".1.0.a")...)
	sender := socket
	if folder != "" {
		sender = must(auth.Open(auth.Files{Dir: filepath.Join(folder, credentials.ServerDir)}))(s.t).SecureGossip(socket)
	}
	must(sender.WriteTo(packet, must(net.ResolveUDPAddr("udp", s.Address))(s.t)))(s.t)
	socket.SetReadDeadline(time.Now().Add(wait))
	_, _, err := socket.ReadFrom(make([]byte, 2048))
	return err == nil
}
