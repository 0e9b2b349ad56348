package client

import (
	"errors"
	"testing"
	"time"

	pb "github.com/theseus-mem/theseus/internal/wire/clientpb"
)

const largeWrite = 64 << 10

var overloaded = &pb.Response{Code: pb.Code_CODE_UNAVAILABLE, Overloaded: true}

func TestAThrottleFollowsWhatItsServerCarries(t *testing.T) {
	const many, least = 100, minThrottleBytes / largeWrite
	var th throttle
	now := time.Now()
	want := func(when string, want int, answer *pb.Response) {
		t.Helper()
		sent := 0
		for sent < many && th.begin(largeWrite, false, now) {
			sent++
		}
		if sent != want {
			t.Fatalf("%s, %d writes were sent at once, want %d", when, sent, want)
		}
		for range sent {
			th.end(largeWrite, answer, now)
		}
	}
	want("at first", many, nil)
	want("after a lost connection", many, &pb.Response{Code: pb.Code_CODE_UNAVAILABLE})
	want("after other refusals", many, &pb.Response{Code: pb.Code_CODE_UNAVAILABLE, Overloaded: true, NotReady: true})
	want("at a server that sends its clients away", many, overloaded)
	want("in an overload", least, &pb.Response{})
	want("after some successes", least, &pb.Response{})
	want("after as many again", 2*least, nil)
	now = now.Add(throttleTime - time.Millisecond)
	want("when those are long past", least, nil)
	now = now.Add(time.Millisecond)
	want("after the overload", many, nil)
}

func TestOnlyLargeWritesThatAreNotInDoubtAreThrottled(t *testing.T) {
	cn := &conn{room: newRoom()}
	cn.throttle.until = time.Now().Add(time.Hour)
	ctx, cancel := bounded(t.Context())
	defer cancel()
	enter := func(bytes int, inDoubt bool) (seat, error) {
		return cn.enterRoom(ctx, &pb.Request{Op: pb.Op_OP_PUT, Value: make([]byte, bytes)}, inDoubt, 0)
	}
	var seats []seat
	for _, write := range []struct {
		bytes   int
		inDoubt bool
	}{{MaxValue, false}, {largeBytes, false}, {largeWrite, true}} {
		taken, err := enter(write.bytes, write.inDoubt)
		if seats = append(seats, taken); err != nil {
			t.Fatalf("%+v: %v", write, err)
		}
	}
	if _, err := enter(largeWrite, false); !errors.Is(err, ErrUnavailable) {
		t.Errorf("the excess got %v", err)
	}
	for _, taken := range seats {
		cn.leaveRoom(taken, nil)
	}
	if cn.throttle.underWay != 0 || cn.room.free != maxUnderWayBytes {
		t.Error("some room was not given back")
	}
}
