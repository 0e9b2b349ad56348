package sim

import (
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/core/logs"
	"github.com/theseus-mem/theseus/internal/core/node"
	"github.com/theseus-mem/theseus/internal/core/reconfig"
	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/core/space"
	"github.com/theseus-mem/theseus/internal/core/update"
)

// lagAfter commits a transaction at home, and returns the highest lag of the next three seconds.
func lagAfter(t *testing.T, farLoses func(*packet) bool, steps ...update.Step) (highest time.Duration) {
	m := withHeartbeats(9, 3)
	m.Spaces = []space.Space{{Name: "bank", Home: "a", Survive: space.Zone, Shards: 1, Transactions: true}}
	playWith(t, m, func(s scene) {
		s.createSpaces()
		s.runFor(20 * time.Second)
		home, far := farScene{scene: s}.members()
		s.loses = func(k *packet) bool { return k.to == far.id && farLoses(k) }
		p, u := home[0], update.NewTransaction(steps)
		u.ID = register.Tag{Time: p.Time(), Boot: 1, Seq: 1}
		applied := false
		p.run(func() {
			p.node.Do(node.Request{Op: node.Update, Name: space.Qualify("bank", steps[0].Name), Update: u, Value: u.Value, Timeout: time.Second},
				func(r node.Reply) { applied = r.Status == register.OK && r.Verdict == update.Applied })
		})
		s.stepUntil(func() bool { return applied })
		for range 30 {
			s.runFor(100 * ms)
			highest = max(highest, p.node.Status().FarLags()["bank"])
		}
	})
	return highest
}

var appendToLog = update.Step{Name: "{log}/head", Entries: "{log}/entry/", Update: update.Update{Action: update.PutNext, Value: counterValue(1)}}

func TestTheFarCopysLagCoversEveryObjectOfATransaction(t *testing.T) {
	allButTheHead := func(k *packet) bool {
		m, ok := k.Body.(*register.Message)
		return ok && m.Name != appendToLog.Name || is[*reconfig.Values](k)
	}
	if lag := lagAfter(t, allButTheHead, appendToLog); lag < 3*time.Second {
		t.Errorf("the lag is %v, though the far copy has lacked the entry for 3 s", lag)
	}
}

// The head gets through, and so does the proposal that follows the one with the commit.
func TestTheFarCopysLagCoversALogsEntries(t *testing.T) {
	data := make([]byte, 10_000)
	entry := register.Value{Data: data, Sum: api.Checksum(data)}
	large := func(k *packet) bool {
		m, ok := k.Body.(*register.Message)
		return ok && len(m.Value.Data) >= len(entry.Data) || is[*reconfig.Values](k)
	}
	putNext := appendToLog
	putNext.Value = entry
	for _, step := range []update.Step{putNext, {Name: logs.HeadName("{log}/log"), Update: update.Update{Action: update.Append, Value: entry}}} {
		if lag := lagAfter(t, large, step); lag < 3*time.Second {
			t.Errorf("%q: the lag is %v, though the far copy has lacked the entry for 3 s", step.Name, lag)
		}
		if lag := lagAfter(t, func(*packet) bool { return false }, step); lag > 0 {
			t.Errorf("%q: the lag of a healthy far copy is %v", step.Name, lag)
		}
	}
}

func TestTheFarCopysLagIgnoresAnObjectThatIsOnlyChecked(t *testing.T) {
	check := update.Step{Name: "{log}/closed", Update: update.Update{Action: update.Check, Condition: update.IfAbsent}}
	if lag := lagAfter(t, func(*packet) bool { return false }, check, appendToLog); lag > 0 {
		t.Errorf("the lag of a healthy far copy is %v", lag)
	}
}
