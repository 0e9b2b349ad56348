package faults

import (
	"errors"
	"syscall"
	"testing"

	"github.com/theseus-mem/theseus/client"
)

// Later payments overwrite all that a recovery gave up, but for one tombstone. That is in the orphan
// into which the last member drains. So the orphan is the heir.
func TestASecondRecoveryServesNoDeleteThatTheFirstGaveUp(t *testing.T) {
	if !*full {
		t.Skip("needs -full")
	}
	t.Parallel()
	d, member, others, pay := bankOfThree(t)
	returner := others[0]
	d.move(returner, third, 5)
	pay()
	d.awaitAccount(returner, payee)
	d.syncAllBut(others[1])
	member.Kill()
	_, err := d.pinned(returner).Space("bank").Commit(bounded(t), client.Delete(third), client.Add(payee, 5))
	must(t, err)
	eventually(t, "the returner to store the delete", func() error {
		in, err := d.pinned(returner).Space("bank").Inspect(bounded(t), third)
		for _, c := range in.Copies {
			if c.Answered && !c.Deleted {
				return errors.New("a copy has the value")
			}
		}
		return err
	})
	pay() // and to sync it
	d.strike(others...)
	d.boot(member)
	second, last := d.add("a"), d.add("b")
	d.acceptOnceGone(member)
	d.settle()
	d.move(member, payee, 1)
	d.awaitAccount(member, payee)

	d.lost = nil
	d.strike(second, last)
	again := secondLoss{disaster: d}
	keeper := again.addKeeper()
	d.boot(returner)
	d.awaitMember(returner, "counter", d.lost[0])
	d.removeOnceHandedOn(returner)
	member.Signal(syscall.SIGTERM)
	eventually(t, "the member's handoff", func() error {
		status, err := member.Status(t.Context())
		if err == nil && status.Self.HandedOn == 0 {
			return errors.New("it is under way")
		}
		return err
	})
	d.acceptLossOf(keeper, d.lost...)
	if books := d.awaitBooks(keeper); books != [3]int64{-16, 11, 5} {
		t.Errorf("the accounts have %v", books)
	}
}
