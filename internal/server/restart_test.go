package server

import (
	"bytes"
	"context"
	"log/slog"
	"os"
	"sync"
	"syscall"
	"testing"
	"time"
)

// tripwire is a log that calls trip at each line that has the text.
type tripwire struct {
	text string
	trip func()
}

func (w tripwire) Write(line []byte) (int, error) {
	if bytes.Contains(line, []byte(w.text)) {
		w.trip()
	}
	return len(line), nil
}

// The machine is taken away just after its server has announced a restart, so nothing will start that again.
func TestASignalDuringARestartDrains(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	servers, db := found(ctx, t, "a", "b", "c")
	cfg, restart, drain := configOnFreePorts(t, "a"), make(chan os.Signal, 1), make(chan struct{})
	cfg.Join, cfg.Restart = []string{servers[0].cfg.Listen}, restart
	cfg.Logger = slog.New(slog.NewTextHandler(tripwire{"state=restarting", sync.OnceFunc(func() { close(drain) })}, nil))
	ended := make(chan error, 1)
	go func() { ended <- Run(ctx, cfg, drain) }()
	for held := 0; held == 0 && ctx.Err() == nil; time.Sleep(50 * time.Millisecond) {
		status, _ := db.StatusAt(ctx, cfg.Listen)
		held = status.Self.Copies
	}
	restart <- syscall.SIGUSR1
	if err := <-ended; err != nil {
		t.Errorf("it ended with %v", err)
	}
	for _, s := range servers {
		s.crash()
		<-s.ended
	}
}
