package server

import (
	"log/slog"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/frontend"
	"github.com/theseus-mem/theseus/internal/frontend/web"
	"github.com/theseus-mem/theseus/internal/wait"
)

func leaver(t *testing.T, cfg Config) *Server {
	s := &Server{cfg: cfg, life: t.Context(), leaving: make(chan struct{}), asked: newOrders(), log: slog.New(slog.DiscardHandler)}
	s.frontends = &frontends{http: web.NewServer(web.New(s, nil, nil, frontend.Origins{}, s.log))}
	t.Cleanup(s.asked.askDrain)
	return s
}

func TestALeaverWithNoBalancerDoesNotLinger(t *testing.T) {
	if !wait.Closed(leaver(t, Config{}).leave(time.Now())) {
		t.Error("it lingers")
	}
}

func TestLingeringLeavesHalfOfTheNotice(t *testing.T) {
	cfg, halfwayAgo := Config{Notice: 2 * time.Hour, Linger: new(time.Hour)}, time.Now().Add(-time.Hour)
	startedAgain := leaver(t, cfg)
	startedAgain.asked.killAt = halfwayAgo.Add(cfg.Notice)
	close(startedAgain.asked.killed)
	for _, lingered := range []<-chan struct{}{leaver(t, cfg).leave(halfwayAgo), startedAgain.leave(time.Now())} {
		select {
		case <-lingered:
		case <-time.After(time.Minute):
			t.Fatal("it lingers on")
		}
	}
	cfg = configOnFreePorts(t, "a")
	if cfg.Linger = new(time.Minute); cfg.validate() == nil {
		t.Error("a --linger beyond the notice is accepted")
	}
}
