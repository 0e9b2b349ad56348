package faults

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/lab/cluster"
)

// A Redis client that keeps a pipeline going must be answered for every command that an orderly restart lets take effect.
func TestARestartAnswersEveryRedisCommandThatItApplied(t *testing.T) {
	if !*full {
		t.Skip("needs -full")
	}
	c := start(t, cluster.Options{Shards: 4})
	s, db := c.Servers()[0], dial(t, c.Servers()[1].Address)
	_, err := db.Put(bounded(t), "mesh", make([]byte, 20_000))
	must(t, err)
	for round := range 5 {
		counter := func(i int) string { return fmt.Sprintf("count/%d/%d", round, i%32) }
		conn, err := net.Dial("tcp", s.RESP)
		must(t, err)
		must(t, conn.(*net.TCPConn).SetReadBuffer(128<<10)) // so that loopback doesn't deliver everything at once
		window, over := make(chan struct{}, 64), make(chan struct{})
		go func() {
			for i := 0; ; i++ {
				select {
				case window <- struct{}{}:
					fmt.Fprintf(conn, "GET mesh\r\nINCR %s\r\n", counter(i))
				case <-over:
					return
				}
			}
		}()
		time.AfterFunc(500*time.Millisecond, func() { s.Signal(syscall.SIGUSR1) })
		answered, in := 0, bufio.NewReader(conn)
		for err == nil { // it reads to the very end, at 4 MB/s
			var line string
			if line, err = in.ReadString('\n'); err != nil {
				break
			}
			if n, bad := strconv.Atoi(strings.TrimSpace(line[1:])); bad == nil && line[0] == '$' {
				_, err = io.CopyN(io.Discard, in, int64(n+2))
				time.Sleep(5 * time.Millisecond)
			} else if line[0] == ':' {
				answered++
				<-window
			}
		}
		close(over)
		conn.Close()
		c.awaitExit(s)
		applied := 0
		for i := range 32 {
			o, _ := db.Get(bounded(t), counter(i))
			n, _ := strconv.Atoi(string(o.Value))
			applied += n
		}
		if applied > answered {
			t.Errorf("restart %d (exit %d): %d INCRs took effect, but only %d were answered before: %v", round+1, s.Process().ExitCode(), applied, answered, err)
		}
		c.boot(s)
		c.settle()
	}
}
