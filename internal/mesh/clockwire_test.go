package mesh

import (
	"encoding/binary"
	"net"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/quorum"
)

// The server has started a day slow. A release that has no lines of time would take that wall clock for the time.
// To its own release it must not give the floor as a vote.
func TestAnOlderReleaseIsToldNoWallClockBelowTheFloor(t *testing.T) {
	saved := time.Duration(time.Now().UnixNano())
	m := prepare(t, func(cfg *Config) { cfg.ClockError, cfg.Clock.Time = -24*time.Hour, saved }).Mesh
	for _, line := range []uint64{0, FirstLine} {
		near, far := net.Pipe()
		go func() {
			h := m.newHandshake(t.Context(), near)
			if _, err := h.receive(stepHello); err == nil {
				_ = h.send(m.greeting(stepAnswer)) // a failure shows at the far end
			}
			_ = near.Close()
		}()
		hello := m.greeting(stepHello)
		hello.Clock.Line = line
		body := hello.encode()
		_, err := far.Write(append(binary.BigEndian.AppendUint16(nil, uint16(len(body))), body...))
		succeed(t, err)
		answer, err := readGreeting(far)
		succeed(t, err)
		pong := parseReading(m.clock.read(m.now()).appendTo(nil, line != 0))
		for in, r := range map[string]clockReading{"handshake": answer.Clock, "pong": pong} {
			if (r.Wall >= saved) != (line == 0) {
				t.Errorf("a %s to a peer on line %d gives a wall clock %v from the floor", in, line, r.Wall-saved)
			}
		}
	}
}

func TestAHandshakeSaysHowNewTheViewsAre(t *testing.T) {
	t.Parallel()
	a := start(t)
	a.SetViews([]quorum.View{{Current: quorum.Config{Number: 3}}, {Current: quorum.Config{Number: 4}}})
	b := start(t, join(a))
	converge(t, a, b)
	linkUp(t, a, b)
	b.clock.mu.Lock()
	defer b.clock.mu.Unlock()
	if sum := b.clock.epochs[a.cfg.Self.ID]; sum != 6+8 {
		t.Errorf("epochs 6 and 8 arrived as %d", sum)
	}
}
