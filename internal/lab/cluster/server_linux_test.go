package cluster

import (
	"path/filepath"
	"syscall"
	"testing"
)

func TestPauseWaitsUntilTheProcessHasStopped(t *testing.T) {
	p, err := Command{Args: []string{"sleep", "1000"}, Log: filepath.Join(t.TempDir(), "log")}.Start()
	if err != nil {
		t.Fatal(err)
	}
	defer p.Signal(syscall.SIGKILL)
	s := &Server{process: p}
	for range 200 {
		if s.Pause(); p.awake() {
			t.Fatal("it runs after Pause")
		}
		if s.Resume(); !p.awake() {
			t.Fatal("it is stopped after Resume")
		}
	}
}
