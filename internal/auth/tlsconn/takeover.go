package tlsconn

import (
	"crypto/tls"
	"errors"
	"fmt"

	"github.com/theseus-mem/theseus/internal/bufpool"
	"github.com/theseus-mem/theseus/internal/plant"
)

// mostHandshakeRecords bounds the search for the number of the last record that came. A handshake's have numbers of their own.
const mostHandshakeRecords = 16

// Secrets is the KeyLogWriter for one connection that an event loop is going to serve. It lets Detach take the records over from crypto/tls.
type Secrets struct {
	client, server []byte
	isClient       bool

	records uint64 // that have come whole
	tail    []byte // the last of those, and what has come since
	last    int    // its size
	written int    // bytes
}

// Write takes one line of the key log.
func (s *Secrets) Write(line []byte) (int, error) {
	var label string
	var random, secret []byte
	if _, err := fmt.Sscanf(string(line), "%s %x %x", &label, &random, &secret); err != nil {
		return 0, err
	}
	switch label {
	case "CLIENT_TRAFFIC_SECRET_0":
		s.client = secret
	case "SERVER_TRAFFIC_SECRET_0":
		s.server = secret
	}
	return len(line), nil
}

// secretsOf returns nil unless the configuration has them.
func secretsOf(config *tls.Config, isClient bool) *Secrets {
	s, _ := config.KeyLogWriter.(*Secrets)
	if s != nil {
		s.isClient = isClient
	}
	return s
}

// noteRead follows the bytes that crypto/tls is given. s may be nil.
func (s *Secrets) noteRead(b []byte) {
	if s == nil {
		return
	}
	tail := append(s.tail, b...)
	s.tail = tail
	for size := recordSize(tail[s.last:]); s.last+size <= len(tail); size = recordSize(tail[s.last:]) {
		tail, s.last, s.records = tail[s.last:], size, s.records+1
	}
	s.tail = append(s.tail[:0], tail...)
}

// takeOver sets c.direct if it can. It assumes nothing of where crypto/tls has got to: in each
// direction it finds the number under which the latest record opens.
func (c *Conn) takeOver(s *Secrets) error {
	if s == nil || s.last == 0 || s.client == nil || s.server == nil || c.ConnectionState().CipherSuite != tls.TLS_AES_128_GCM_SHA256 {
		return nil
	}
	theirs, ours := s.client, s.server
	if s.isClient {
		theirs, ours = ours, theirs
	}
	in, inErr := newDirection(theirs)
	out, outErr := newDirection(ours)
	if inErr != nil || outErr != nil || !in.follow(s.tail[:s.last], s.records-min(s.records, mostHandshakeRecords), s.records) {
		return nil // as after a key update
	}
	// This record is never sent, so its number is the next that the other end expects.
	probe, err := c.Seal(nil, [][]byte{{0}})
	if err != nil || !out.follow(probe, 0, uint64(s.written/(headerBytes+tagBytes))) {
		return errors.Join(errors.New("the TLS connection's next record is unknown"), err)
	}
	if plant.Bug != "the number of a record that was never sent is skipped" {
		out.next--
	}
	c.direct = &direct{in: in, out: out, partial: bufpool.Clone(s.tail[s.last:])}
	return nil
}

// follow reports whether the record is data under this key, with a number from first to last. The next is then the one after it.
func (d *direction) follow(record []byte, first, last uint64) bool {
	room := make([]byte, len(record))
	for d.next = first; d.next <= last; {
		if kind, _, err := d.open(room, record); err == nil {
			return kind == typeData || plant.Bug == "records are taken over just after a key update"
		}
	}
	return false
}
