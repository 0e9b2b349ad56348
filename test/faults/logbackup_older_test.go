package faults

import (
	"bytes"
	"cmp"
	"context"
	"net"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/frontend/frame"
	"github.com/theseus-mem/theseus/internal/lab/cluster"
	"github.com/theseus-mem/theseus/internal/ops/backup"
	pb "github.com/theseus-mem/theseus/internal/wire/clientpb"
)

// editedConn has its requests changed on their way. A write that isn't whole frames, as the first isn't, passes as it is.
type editedConn struct {
	net.Conn
	edit func(*pb.Request)
}

func (c editedConn) Write(b []byte) (int, error) {
	out := frame.NewBatch()
	for r := frame.NewReader(bytes.NewReader(b), len(b)); out.Size() == 0 || len(r.ReadAhead()) > 0; {
		var req pb.Request
		if _, err := r.Next(); err != nil || r.Request(&req) != nil {
			out.Release()
			return c.Conn.Write(b)
		}
		c.edit(&req)
		out.Checksummed(r.Checksummed()).Add(&req, nil)
	}
	return len(b), out.Send(c.Conn)
}

func dialEdited(t *testing.T, s *cluster.Server, edit func(*pb.Request)) *client.Client {
	return dial(t, s.Address, client.Pinned(), client.WithDialer(func(ctx context.Context, address string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		return editedConn{conn, edit}, err
	}))
}

// One request loses its wish for logs, as it does at a server of the release before them. Those before and after it don't.
func TestABackupKeepsItsLogsIfAnOlderServerComesAndGoes(t *testing.T) {
	t.Parallel()
	c := start(t, cluster.Options{Shards: 2})
	c.createBank()
	const size, length = 200 << 10, 12 // several pages
	fill(t, c.bankClient("a"), "l", 1, length, size)
	for name, later := range map[string]bool{"the first page": false, "a later page": true} {
		var struck atomic.Bool
		db := dialEdited(t, c.Servers()[0], func(req *pb.Request) {
			if r := req.Range; r.GetWithLogs() && len(r.After) > 0 == later && !struck.Swap(true) {
				r.WithLogs = false
			}
		})
		m, err := backup.Take(bounded(t), db, filepath.Join(t.TempDir(), "backup"), "", backup.Options{Parallel: 4, Timeout: time.Minute})
		if err != nil || !struck.Load() || m.Objects != length+1 {
			t.Errorf("%s without logs (%t): the backup has %d records of %d, %v", name, struck.Load(), m.Objects, length+1, err)
		}
	}
}

// A log is made after the backup has listed the logs, and before it reads their place from a server that leaves them out.
func TestABackupKeepsALogThatIsMadeBesideAnOlderServer(t *testing.T) {
	t.Parallel()
	c := start(t, cluster.Options{Shards: 2})
	c.createBank()
	writer := c.bankClient("a")
	_, err := writer.Put(bounded(t), "{room}/gold", []byte("1"))
	must(t, err)
	reading, made := make(chan struct{}), make(chan struct{})
	var struck atomic.Bool
	db := dialEdited(t, c.Servers()[0], func(req *pb.Request) {
		if r := req.Range; r.GetWithLogs() && !struck.Swap(true) {
			close(reading)
			<-made
			r.WithLogs = false
		}
	})
	var m backup.Manifest
	taken := make(chan error, 1)
	go func() {
		var err error
		m, err = backup.Take(bounded(t), db, filepath.Join(t.TempDir(), "backup"), "", backup.Options{Parallel: 4, Timeout: time.Minute})
		taken <- err
	}()
	select {
	case <-reading:
	case err := <-taken:
		t.Fatalf("the backup ended before it read the place: %v", err)
	}
	fill(t, writer, "{room}/chat", 1, 1, 1)
	close(made)
	if err := <-taken; err != nil || m.Objects != 3 {
		t.Errorf("the backup has %d records, in place of an object, a head and an entry: %v", m.Objects, err)
	}
}

// An older server leaves a log out of a place's snapshot. The place then gains an object and loses the log, before the backup lists the logs.
func TestABackupMissesNoLogThatIsDeletedAfterAnOlderServerLeft(t *testing.T) {
	t.Parallel()
	c := start(t, cluster.Options{Shards: 2})
	c.createBank()
	writer := c.bankClient("a")
	_, err := writer.Put(bounded(t), "{room}/gold", []byte("1"))
	must(t, err)
	fill(t, writer, "{room}/chat", 1, 1, 1)
	closeRoom := sync.OnceValue(func() error {
		_, err := writer.Put(bounded(t), "{room}/closed", []byte("1"))
		return cmp.Or(err, writer.DeleteLog(bounded(t), "{room}/chat"))
	})
	var struck atomic.Bool
	db := dialEdited(t, c.Servers()[0], func(req *pb.Request) {
		if r := req.Range; r.GetWithLogs() && !struck.Swap(true) {
			r.WithLogs = false
		} else if (req.Op == pb.Op_OP_LIST || req.Op == pb.Op_OP_LIST_LOGS) && struck.Load() {
			_ = closeRoom() // checked below
		}
	})
	m, err := backup.Take(bounded(t), db, filepath.Join(t.TempDir(), "backup"), "", backup.Options{Parallel: 4, Timeout: time.Minute})
	must(t, cmp.Or(err, closeRoom()))
	if m.Objects < 2 {
		t.Error("the backup has the place with neither its log nor the object that was put before the log was deleted")
	}
}

func TestABackupPassesOverEntriesThatHaveExpired(t *testing.T) {
	t.Parallel()
	c := start(t, cluster.Options{Shards: 2})
	c.createBank()
	db := c.bankClient("a")
	for i, ttl := range []time.Duration{0, time.Second, 0, time.Second} {
		must(t, db.Retain(bounded(t), "l", client.Retention{TTL: ttl}))
		fill(t, db, "l", int64(2*i+1), int64(2*i+2), 1)
	}
	eventually(t, "the expiry", func() error {
		records, err := recordsOf(t, db, "l")
		if err == nil && len(records) > 5 {
			return client.ErrUnavailable
		}
		return err
	})
	m, err := backup.Take(bounded(t), c.pinned(c.Servers()[0]), filepath.Join(t.TempDir(), "backup"), "", restoreOptions)
	if err != nil || m.Objects != 5 {
		t.Errorf("the backup has %d records, in place of a head and four entries: %v", m.Objects, err)
	}
}
