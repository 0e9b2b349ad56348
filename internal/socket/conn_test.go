package socket

import (
	"bytes"
	"crypto/rand"
	"io"
	"net"
	"testing"
)

func pair(t *testing.T) (a, b *Conn) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	dialled, err := net.Dial("tcp", l.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	accepted, err := l.Accept()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { dialled.Close(); accepted.Close() })
	return Wrap(dialled), Wrap(accepted)
}

func TestWhatTheSocketCannotTakeAtOnceFollowsInOrder(t *testing.T) {
	a, b := pair(t)
	want := make([]byte, 32<<20)
	rand.Read(want)
	written := make(chan error)
	go func() {
		_, err := a.Write(want)
		a.Close()
		written <- err
	}()
	got, err := io.ReadAll(b)
	if writeErr := <-written; err != nil || writeErr != nil || !bytes.Equal(got, want) {
		t.Fatalf("got %d of %d bytes, or the wrong ones: %v, %v", len(got), len(want), err, writeErr)
	}
	if _, err := a.Write([]byte("x")); err == nil {
		t.Fatal("a write to a closed socket succeeded")
	}
}
