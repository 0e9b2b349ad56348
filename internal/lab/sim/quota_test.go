package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/core/logs"
	"github.com/theseus-mem/theseus/internal/core/node"
	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/core/space"
	"github.com/theseus-mem/theseus/internal/core/tags"
	"github.com/theseus-mem/theseus/internal/core/update"
)

const adasPart = "{room}/ada/"

// player writes in a part that may hold 4 objects and 1,000 bytes, through the first server that is left.
type player struct{ scene }

func playWithQuota(t *testing.T, transactions bool, script func(player)) {
	t.Helper()
	m := plain
	m.Spaces = []space.Space{{Name: "s0", Shards: 1, Transactions: transactions}}
	playWith(t, m, func(s scene) {
		s.createSpaces()
		script(player{s})
	})
}

func bytesOf(size int) register.Value {
	data := make([]byte, size)
	return register.Value{Data: data, Sum: api.Checksum(data)}
}

func putOf(name string, size int) node.Request {
	return node.Request{Op: node.Write, Name: adasPart + name, Value: bytesOf(size)}
}

func deleteOf(name string) node.Request {
	return node.Request{Op: node.Write, Name: adasPart + name, Value: register.Value{Deleted: true}}
}

func commitOf(steps ...update.Step) node.Request {
	u := update.NewTransaction(steps)
	return node.Request{Op: node.Update, Name: steps[0].Name, Update: u, Value: u.Value}
}

func (s player) server() *process {
	for _, m := range s.machines {
		if !m.gone {
			return m.proc
		}
	}
	return nil
}

// expect sends the requests at once. It wants a letter for each: Applied, Condition failed, over Quota, or over quota in Doubt.
func (s player) expect(want string, requests ...node.Request) {
	p, got, open := s.server(), make([]byte, len(requests)), len(requests)
	for i, req := range requests {
		req.Name, req.Timeout = space.Qualify("s0", req.Name), 5*time.Second
		req.Quota = &node.Quota{Most: register.Amount{Objects: 4, Bytes: 1000}, Parts: []string{adasPart}}
		p.run(func() {
			p.do(req, func(r node.Reply) {
				open--
				got[i] = map[[2]int]byte{
					{int(register.OK), int(update.Applied)}: 'A', {int(register.OK), int(update.ConditionFailed)}: 'C',
					{int(register.Unavailable), int(update.OverQuota)}: 'Q', {int(register.Unknown), int(update.OverQuota)}: 'D',
				}[[2]int{int(r.Status), int(r.Verdict)}]
			})
		})
	}
	s.stepUntil(func() bool { return open == 0 })
	s.require(string(got) == want, fmt.Sprintf("the writes end as %q, not %q", got, want))
	s.runFor(50 * ms)
}

func TestAQuotaFollowsWhatIsStored(t *testing.T) {
	for _, transactions := range []bool{false, true} {
		playWithQuota(t, transactions, func(s player) {
			s.expect("AAAAQQ", putOf("a", 100), putOf("b", 100), putOf("c", 100), putOf("d", 100), putOf("e", 0), putOf("f", 0))
			s.expect("AAQ", putOf("a", 700), putOf("a", 700), putOf("b", 101))
			s.expect("AA", putOf("a", 10), deleteOf("b"))

			failing := node.Request{Op: node.Update, Name: adasPart + "x", Value: bytesOf(700)}
			failing.Update = &update.Update{Action: update.Put, Condition: update.IfPresent, Value: failing.Value}
			s.expect("C", failing)
			expiring := putOf("e", 700)
			expiring.Attempt.TTL = 2 * time.Second
			s.expect("AQ", expiring, putOf("f", 0))
			s.runFor(5 * time.Second)
			s.expect("A", putOf("f", 790))

			stillFull := func() { s.expect("QQA", putOf("g", 0), putOf("a", 11), putOf("a", 10)) }
			s.runFor(time.Minute) // the count is forgotten
			stillFull()
			s.rebootAll()
			s.runFor(time.Minute)
			stillFull()
			for _, m := range s.machines[:3] {
				s.swapOut(m)
				stillFull()
			}
			s.expect("A", deleteOf("f"))
			s.expect("A", putOf("g", 790))
		})
	}
}

func TestAQuotaJudgesACommitAsAWhole(t *testing.T) {
	playWithQuota(t, true, func(s player) {
		put := func(name string, size int) update.Step {
			return update.Step{Name: name, Update: update.Update{Action: update.Put, Value: bytesOf(size)}}
		}
		drop := update.Step{Name: adasPart + "a", Update: update.Update{Action: update.Delete}}
		s.expect("Q", commitOf(put(adasPart+"a", 600), put(adasPart+"b", 600)))
		s.expect("A", commitOf(put(adasPart+"a", 900), put("{room}/shared", 5000)))
		s.expect("AQ", commitOf(drop, put(adasPart+"b", 900)), commitOf(drop, put(adasPart+"c", 900)))

		again := commitOf(put(adasPart+"d", 900))
		born, began := s.clientTime(s.server()), s.now
		again.Attempt = register.Attempt{ID: tags.WriteID{Boot: 1, Seq: 1}, Born: born - 2, From: born - 1, Until: born + 100_000}
		s.expect("D", again)
		s.require(s.now-began < time.Second, "a retry that is over its quota waits for its deadline")
	})
}

func TestAQuotaCountsALogsEntriesAsBytes(t *testing.T) {
	playWithQuota(t, true, func(s player) {
		onLog := func(u update.Update) node.Request {
			return commitOf(update.Step{Name: logs.HeadName(adasPart + "diary"), Update: u})
		}
		entry := func(size int) node.Request { return onLog(update.Update{Action: update.Append, Value: bytesOf(size)}) }
		for range 6 {
			s.expect("A", entry(0))
		}
		s.expect("AQ", entry(300), entry(300))
		s.runFor(time.Minute)
		s.expect("QQ", entry(300), putOf("a", 400))
		s.expect("A", onLog(update.Update{Action: update.Trim, Delta: 7}))
		s.runFor(5 * time.Second)
		s.expect("A", putOf("a", 900))
	})
}
