package client

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	pb "github.com/theseus-mem/theseus/internal/wire/clientpb"
)

func TestAWindowFollowsWhatItsServerCarries(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const many = 100
		var w window
		want := func(when string, want int, answer *pb.Response) {
			t.Helper()
			sent := 0
			for sent < many && w.hasRoom() && w.begin(t.Context()) {
				sent++
			}
			if sent != want {
				t.Fatalf("%s, %d calls were sent at once, want %d", when, sent, want)
			}
			for range sent {
				w.end(answer)
			}
		}
		want("at first", many, nil)
		want("after a lost connection", many, &pb.Response{Code: pb.Code_CODE_UNAVAILABLE})
		want("after other refusals", many, &pb.Response{Code: pb.Code_CODE_UNAVAILABLE, Overloaded: true, NotReady: true})
		want("at a server that sends its clients away", many, overloaded)
		for range 3 {
			want("in an overload", minWindow, &pb.Response{})
		}
		want("after six answers", minWindow+1, nil)
		time.Sleep(throttleTime)
		want("after the overload", many, nil)
	})
}

// fullWindow is a connection whose server is overloaded, and has all the calls that it may.
func fullWindow(t *testing.T) (*conn, func(op pb.Op, inDoubt bool) (seat, error)) {
	cn := &conn{room: newRoom()}
	cn.window.begin(t.Context())
	cn.window.end(overloaded)
	for range minWindow {
		cn.window.begin(t.Context())
	}
	return cn, func(op pb.Op, inDoubt bool) (seat, error) {
		ctx, cancel := bounded(t.Context())
		defer cancel()
		return cn.enterRoom(ctx, &pb.Request{Op: op}, inDoubt, 0)
	}
}

func TestACallWaitsForItsTurnInAWindowAndThenFailsUnsent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cn, enter := fullWindow(t)
		first, second := make(chan error), make(chan error)
		for _, ended := range []chan error{first, second} {
			go func() { _, err := enter(pb.Op_OP_GET, false); ended <- err }()
			synctest.Wait()
		}
		cn.window.end(nil)
		if a, b := <-first, <-second; a != nil || !errors.Is(b, ErrUnavailable) {
			t.Errorf("with room for one, the first got %v and the second %v", a, b)
		}
		time.Sleep(throttleTime - 3*windowWait/2)
		if _, err := enter(pb.Op_OP_GET, false); err != nil {
			t.Errorf("a call that outwaited the window got %v", err)
		}
	})
}

func TestWritesInDoubtAndCommandsNeedNoWindow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cn, enter := fullWindow(t)
		for op, inDoubt := range map[pb.Op]bool{pb.Op_OP_PUT: true, pb.Op_OP_ADMIN: false, pb.Op_OP_REPLAY: false} {
			taken, err := enter(op, inDoubt)
			if err != nil {
				t.Fatalf("%v: %v", op, err)
			}
			cn.leaveRoom(taken, nil)
		}
		if _, err := enter(pb.Op_OP_PUT, false); !errors.Is(err, ErrUnavailable) {
			t.Errorf("the excess got %v", err)
		}
		if cn.window.underWay != minWindow || cn.room.free != maxUnderWayBytes {
			t.Error("some room was not given back")
		}
	})
}

func TestAClientStaysAtAServerThatIsOnlyOverloaded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cn, _ := fullWindow(t)
		leaves := func() (failing bool) {
			for range maxSlowFailures {
				failing = cn.observe(pb.Code_CODE_UNAVAILABLE, 2*slowFailure)
			}
			return failing
		}
		if leaves() {
			t.Error("it leaves during the overload")
		}
		if time.Sleep(throttleTime); !leaves() {
			t.Error("it stays after the overload, though every call fails")
		}
	})
}
