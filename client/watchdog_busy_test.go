package client

import (
	"testing"
	"time"

	pb "github.com/theseus-mem/theseus/internal/wire/clientpb"
)

func TestABusyServerIsNotTakenForOneThatIsCutOff(t *testing.T) {
	for _, busy := range []bool{true, false} {
		cn, failing := &conn{client: &Client{session: &session{}}}, false
		if busy {
			cn.observe(pb.Code_CODE_OK, time.Second)
		}
		for range maxSlowFailures {
			failing = cn.observe(pb.Code_CODE_UNAVAILABLE, time.Hour)
		}
		if failing == busy {
			t.Errorf("with a success meanwhile: %v, the client leaves: %v", busy, failing)
		}
	}
}

func TestSilenceCountsFromTheLastBytes(t *testing.T) {
	cn := &conn{client: &Client{session: &session{}}, calls: map[uint64]*call{1: {}}}
	cn.heardAt.Store(time.Now().Add(-minOverdue / 2).UnixNano())
	if left := cn.timeoutSinceHeard(); left > minOverdue/2 {
		t.Errorf("after half of %v, the server has another %v", minOverdue, left)
	}
}
