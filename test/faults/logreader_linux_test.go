package faults

import (
	"os"
	"syscall"
	"testing"

	"github.com/theseus-mem/theseus/internal/lab/cluster"
)

func TestAServerOutlivesTheReaderOfItsLog(t *testing.T) {
	t.Parallel()
	for name, fail := range map[string]func(*testing.T, *os.File){
		"gone":    func(t *testing.T, pipe *os.File) { must(t, pipe.Close()) },
		"stalled": fillPipe,
	} {
		t.Run(name, func(t *testing.T) {
			c := start(t, cluster.Options{Shards: 4})
			leaver, err := c.Prepare(cluster.Spec{Region: "a"})
			must(t, err)
			fail(t, c.bootIntoPipe(t, leaver))
			c.settle()
			leaver.Signal(syscall.SIGTERM)
			if c.awaitExit(leaver); leaver.Process().ExitCode() != 0 {
				t.Errorf("its drain ended with %d", leaver.Process().ExitCode())
			}
		})
	}
}

// bootIntoPipe starts a server that logs to a pipe, and returns the pipe's only reader, which can also write.
func (c testCluster) bootIntoPipe(t *testing.T, s *cluster.Server) *os.File {
	must(t, syscall.Mkfifo(s.Log, 0o600))
	pipe, err := os.OpenFile(s.Log, os.O_RDWR|syscall.O_NONBLOCK, 0)
	must(t, err)
	t.Cleanup(func() { pipe.Close() })
	defer func() { // the cluster reads its logs, and would wait for this one's end
		must(t, os.Remove(s.Log))
		must(t, os.WriteFile(s.Log, nil, 0o600))
	}()
	c.boot(s)
	return pipe
}

func fillPipe(t *testing.T, pipe *os.File) {
	var err error
	for fd := int(pipe.Fd()); err == nil; {
		_, err = syscall.Write(fd, []byte{'\n'})
	}
	if err != syscall.EAGAIN {
		t.Fatal(err)
	}
}
