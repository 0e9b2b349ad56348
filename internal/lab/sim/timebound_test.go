package sim

import (
	"testing"

	"github.com/theseus-mem/theseus/internal/core/node"
	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/core/tags"
)

// Server 1 alone has stored a write, on a vote of server 2's. Server 2 restarts without its vote log, and
// server 1 stops. Only server 2's time bound shows the write's retry that votes may be missing.
func TestARetryTakesNoSecondTagOnTheWordOfARestartedMember(t *testing.T) {
	play(t, func(s scene) {
		first, restarted, outsider := s.machines[0], s.machines[1], s.machines[2]
		s.loses = func(k *packet) bool {
			m, ok := k.Body.(*register.Message)
			return carriesValues(k.Envelope) && (!ok || k.to == outsider.id || m.Kind != register.Query && m.Kind != register.Answer)
		}
		born := first.proc.Time()
		put := node.Request{Op: node.Write, Value: counterValue(1), Attempt: register.Attempt{ID: tags.NewWriteID(1, 1), Born: born, Until: born + 5e5}}
		s.ask(first.proc, put)
		stored := first.disk.others["x"].Tag
		s.require(!stored.IsZero() && restarted.disk.others["x"].Tag.IsZero(), "server 1 is not alone with the value")

		s.stop(restarted)
		s.start(restarted)
		s.await(bootstrapLimit, s.unready)
		s.stop(first)
		s.loses = nil
		put.Attempt.From, put.Attempt.Until = put.Attempt.Until, outsider.proc.Time()+1e6
		retry := s.ask(outsider.proc, put)
		s.require(retry.Status != register.OK || retry.Version.Tag == stored, "the value is stored under two tags")
	})
}
