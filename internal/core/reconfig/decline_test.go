package reconfig

import (
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/register"
)

func (s *stage) Time() uint64 { return 100 }

// Server 2 has restarted and may not vote yet, and server 3 holds a later tag than the offer.
func TestAWriteOutlivesAnOfferToAMutedMember(t *testing.T) {
	view := quorum.View{Current: quorum.Config{Number: 1, Members: quorum.Set{1, 2, 3}}}
	writer, muted := &stage{}, &stage{}
	writer.Shard, muted.Shard = NewShard(1, writer, Record{View: view, Since: 1}), NewShard(2, muted, Record{View: view, Since: 1})
	writer.Wake()
	writer.Copy().Write("k", register.Value{Data: []byte("new")}, register.Attempt{Born: 90, Until: 1000}, time.Hour, func(register.Result) {})
	offer, later := writer.sent[0], register.Tag{Time: 500}

	muted.ReceiveRegister(1, view.Epoch(), offer)
	if len(muted.sent) > 0 || last[*Decline](muted.told) == nil {
		t.Fatalf("the muted member said %v and %v", muted.sent, muted.told)
	}
	writer.ReceiveRegister(3, view.Epoch(), &register.Message{Kind: register.Answer, Name: "k", Round: offer.Round, Held: later, ConfigRange: offer.ConfigRange})
	if tag := writer.Copy().Entry("k").Tag; !tag.IsZero() {
		t.Fatalf("the write took %v while its offer was open", tag)
	}
	if len(writer.sent) > 1 {
		t.Fatalf("the write sent %v while its offer was open", writer.sent[1])
	}
	writer.hear(2, last[*Decline](muted.told))
	second := writer.sent[len(writer.sent)-1]
	writer.ReceiveRegister(3, view.Epoch(), &register.Message{Kind: register.Answer, Name: "k", Round: second.Round, Held: later, ConfigRange: offer.ConfigRange})
	if tag := writer.Copy().Entry("k").Tag; !later.Less(tag) {
		t.Fatalf("the write is at %v, not above %v", tag, later)
	}
}
