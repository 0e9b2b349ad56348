package hangup

import (
	"io"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/theseus-mem/theseus/internal/lab/testutil/openbug"
)

type watched struct {
	*net.TCPConn
	input Input
}

func (w *watched) Input() *Input { return &w.input }

func (w *watched) take(bytes int) int {
	n, _ := w.input.Read(w.TCPConn, make([]byte, bytes))
	return n
}

func (w *watched) readAhead() int { return w.take(4 * Plenty) }

// withPlentyUnread returns both ends of a connection.
func withPlentyUnread(t *testing.T) (server *watched, caller *net.TCPConn) {
	port, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	defer port.Close()
	server = &watched{}
	server.input.readAt.Store(processPulse().beat()) // a stall in an earlier test doesn't count
	if caller, err = net.DialTCP("tcp", nil, port.Addr().(*net.TCPAddr)); err == nil {
		server.TCPConn, err = port.AcceptTCP()
	}
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { server.Close(); caller.Close() })
	for caller.Write(make([]byte, 2*Plenty)); stateOf(server).unread < 2*Plenty; {
		time.Sleep(time.Millisecond)
	}
	return server, caller
}

func TestACloseCountsThoughASlowLinkBringsItLate(t *testing.T) {
	server, caller := withPlentyUnread(t)
	time.Sleep(2 * longSilence)
	server.take(1)
	Uncover(server, func() int { return server.take(Plenty) })
	caller.Write([]byte("the rest"))
	for caller.CloseWrite(); !stateOf(server).closed; {
		time.Sleep(time.Millisecond)
	}
	if !Abandoned(server) {
		t.Error("the caller is taken to have closed as it sent")
	}
}

func TestBackPressureRaisesNoDoubt(t *testing.T) {
	server, _ := withPlentyUnread(t)
	server.take(1)
	server.input.heldUp.Store(false) // in case this machine has stalled already
	server.input.stale.Store(false)
	time.Sleep(2 * longSilence)
	if server.take(1); InDoubt(server) {
		t.Error("a caller is doubted whose pipeline only waits its turn")
	}
}

// The reader was busy when its process froze, and comes back long after the thaw, just behind a fresh command.
func TestAReaderThatWasNotWaitingTrustsNoFreshByte(t *testing.T) {
	server, caller := withPlentyUnread(t)
	server.take(3 * Plenty)
	server.input.stale.Store(false) // in case this machine has stalled already
	server.input.readAt.Store(-1)
	caller.Write([]byte("old"))
	time.Sleep(3 * longSilence)
	for caller.Write([]byte("new")); stateOf(server).unread < 6; {
		time.Sleep(time.Millisecond)
	}
	if server.take(100); !Stale(server) {
		t.Error("the input passes for fresh")
	}
}

func TestACloseCountsThoughAnswersAreFlowing(t *testing.T) {
	server, caller := withPlentyUnread(t)
	time.Sleep(2 * patience)
	if Abandoned(server) {
		t.Fatal("a caller that is waiting has given up")
	}
	server.Write([]byte("the first answer"))
	for caller.CloseWrite(); !stateOf(server).closed; {
		time.Sleep(time.Millisecond)
	}
	if server.Write([]byte("the second")); !Abandoned(server) {
		t.Error("the answers have hidden the close")
	}
}

// The later packet is a window update here, since no test can have the kernel send a segment again.
func TestALaterPacketDoesNotRedateAClose(t *testing.T) {
	bug := openbug.Expect(t, "half-closed-pipeline-refused")
	server, caller := withPlentyUnread(t)
	caller.Write([]byte("the last"))
	for caller.CloseWrite(); !stateOf(server).closed; {
		time.Sleep(time.Millisecond)
	}
	if s := stateOf(server); s.quiet-s.unheard > patience {
		return // this machine has stalled
	}
	window := func() (bytes uint32) {
		control(server, func(fd int, _ bool) {
			if info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO); err == nil && info.Unacked+info.Notsent_bytes == 0 {
				bytes = info.Snd_wnd
			}
		})
		return bytes
	}
	sent := 0
	for room := window(); room > 0; room = window() {
		n, _ := server.Write(make([]byte, room))
		sent += n
		time.Sleep(longSilence)
	}
	time.Sleep(2 * delayedAck)
	io.ReadFull(caller, make([]byte, sent))
	time.Sleep(patience)
	if Abandoned(server) {
		bug.Error("a caller that closed as it sent has given up")
	}
}

// The reset comes only after the write is due to begin, as it does over a real link.
func TestAWriteAfterASlowAnswerWaitsForAReset(t *testing.T) {
	for _, closes := range []bool{false, true} {
		refused := false
		for try := 0; try < 5 && !refused; try++ { // a busy machine may be late with the reset
			server, caller := withPlentyUnread(t)
			server.take(1)
			time.Sleep(slowAnswer + 2*patience)
			if Abandoned(server) {
				t.Fatal("a caller that is waiting has given up")
			}
			if caller.SetLinger(0); closes {
				time.AfterFunc(patience/2, func() { caller.Close() })
			}
			refused = StaleOrReset(server, server.readAhead) && !Stale(server) && !stateOf(server).stoodStill(staleAfter)
		}
		if refused != closes {
			t.Errorf("the caller has closed: %v, and its write is refused: %v", closes, refused)
		}
	}
}

func TestAnAnswerOfATenthOfASecondLeadsToOneWaitForAReset(t *testing.T) {
	server, _ := withPlentyUnread(t)
	server.take(1)
	time.Sleep(longSilence + patience)
	if Abandoned(server); server.input.resetBy.Load() == 0 {
		t.Fatal("a write would wait for no reset")
	}
	wait := int64(time.Since(processPulse().began) + time.Hour)
	server.input.resetBy.Store(wait)
	if Abandoned(server); server.input.resetBy.Load() != wait && !stateOf(server).stoodStill(slowAnswer) {
		t.Error("the wait has led to another")
	}
}

func TestAWriteWithNoAnswerBeforeItIsRefusedAfterASecond(t *testing.T) {
	server, _ := withPlentyUnread(t)
	server.take(1)
	time.Sleep(staleAfter + patience)
	if Abandoned(server); !StaleOrReset(server, server.readAhead) {
		t.Error("the write may begin, though nothing has shown that its caller is there")
	}
}

func sendUntilClosed(caller net.Conn) {
	for pipeline := make([]byte, 1<<20); ; {
		if _, err := caller.Write(pipeline); err != nil {
			return
		}
	}
}

func TestTheWritesOfOneLongCommandAreNotRefused(t *testing.T) {
	for _, how := range []string{"the reader is behind", "the rest comes after its last read", "some input always stays unread"} {
		t.Run(how, func(t *testing.T) {
			t.Parallel()
			first := time.Now()
			server, caller := withPlentyUnread(t)
			if server.take(1); how == "the rest comes after its last read" {
				server.readAhead()
				caller.Write(make([]byte, 2*Plenty))
			} else if how == "some input always stays unread" {
				go sendUntilClosed(caller)
			}
			for last := first; time.Since(first) < 2*staleAfter+slowAnswer; time.Sleep(slowAnswer) {
				began := time.Now()
				if Abandoned(server); StaleOrReset(server, server.readAhead) {
					if time.Since(last) < staleAfter && !server.input.frozen() {
						t.Error("a write is refused, though others are under way")
					}
					return // this machine has stalled
				}
				last = began
			}
		})
	}
}

func TestALongCommandEndsIfThereIsNoRoomToLookForAClose(t *testing.T) {
	server, _ := withPlentyUnread(t)
	server.take(1)
	for began := time.Now(); ; time.Sleep(slowAnswer) {
		late := time.Since(began) > 2*staleAfter
		if Abandoned(server); StaleOrReset(server, func() int { return 0 }) {
			return
		} else if late {
			t.Fatal("writes still begin, though nothing has shown that their caller is there")
		}
	}
}

// stopwatch counts real time, less any for which the machine has stalled, since a ticker drops the ticks of a stall.
func stopwatch(t *testing.T) (elapsed func() time.Duration) {
	const tick = 50 * time.Millisecond
	var ticks atomic.Int64
	ticker, ended := time.NewTicker(tick), t.Context().Done()
	go func() {
		defer ticker.Stop()
		for {
			select {
			case <-ticker.C:
				ticks.Add(1)
			case <-ended:
				return
			}
		}
	}()
	return func() time.Duration { return time.Duration(ticks.Load()) * tick }
}

func TestALongCommandEndsAfterAHiddenClose(t *testing.T) {
	server, caller := withPlentyUnread(t)
	server.take(1)
	caller.SetWriteDeadline(time.Now().Add(longSilence))
	caller.Write(make([]byte, 64<<20)) // as much as the buffers take
	caller.Close()
	for sinceClose := stopwatch(t); !Abandoned(server) && !StaleOrReset(server, server.readAhead); time.Sleep(slowAnswer) {
		if sinceClose()+slowAnswer >= 3*staleAfter {
			t.Fatal("no write is refused within three seconds of the close")
		}
	}
}

func TestLastWordsHideNoCloseUntilAnAnswer(t *testing.T) {
	for _, answered := range []bool{false, true} {
		server, caller := withPlentyUnread(t)
		server.take(1)
		for !stateOf(server).stoodStill(slowAnswer) {
			time.Sleep(patience)
		}
		if Abandoned(server); answered {
			for !stateOf(server).stoodStill(staleAfter) {
				time.Sleep(patience)
			}
			server.input.passedAt = time.Since(processPulse().began)
			server.input.callerIsThere(server, server.readAhead)
			server.Write([]byte("the answer"))
		}
		control(caller, func(fd int, _ bool) { unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_CORK, 1) }) // one packet
		caller.Write([]byte("the last words"))
		for caller.CloseWrite(); !stateOf(server).closed; {
			time.Sleep(time.Millisecond)
		}
		if gone := Abandoned(server); !answered && !gone {
			t.Error("a caller that waited in vain is taken to have closed as it sent")
		} else if s := stateOf(server); answered && gone && s.quiet-s.unheard <= patience && !server.input.covered.Load() { // or else this machine has stalled
			t.Error("a caller that has had its answer can't close as it sends")
		}
	}
}

func TestACloseDuringTheWaitForAResetCounts(t *testing.T) {
	server, caller := withPlentyUnread(t)
	server.take(1)
	time.Sleep(slowAnswer + patience)
	if Abandoned(server) {
		t.Fatal("a caller that is waiting has given up")
	}
	server.Write([]byte("the answer"))
	for caller.CloseWrite(); !stateOf(server).closed; {
		time.Sleep(time.Millisecond)
	}
	server.input.resetBy.Store(int64(time.Since(processPulse().began) + staleAfter/2))
	if !StaleOrReset(server, server.readAhead) {
		t.Error("the write may begin")
	}
}

// The freeze came between an answer and the reader's next look at the socket.
func TestALoneRequestIsDatedThoughTheSocketWasNotFoundEmpty(t *testing.T) {
	server, caller := withPlentyUnread(t)
	server.take(4 * Plenty)
	server.input.stale.Store(false) // in case this machine has stalled already
	began := time.Now()
	for caller.Write([]byte("the next")); stateOf(server).unread == 0; {
		time.Sleep(time.Millisecond)
	}
	control(server, func(fd int, _ bool) { server.input.lookAfterFreeze(fd) })
	if server.input.stale.Load() && time.Since(began) < staleAfter/2 {
		t.Error("a fresh request is taken for stale")
	}
}

func TestAFreezeCountsOnlyForConnectionsThatWereMadeBeforeItEnded(t *testing.T) {
	thaw := func() int64 {
		now := int64(time.Since(processPulse().began))
		processPulse().thaw.Store(now)
		return now
	}
	for _, before := range []bool{true, false} {
		thawed := thaw()
		time.Sleep(2 * longSilence)
		began := time.Now()
		server, caller := withPlentyUnread(t)
		for caller.Write([]byte("more")); stateOf(server).unread == 2*Plenty; {
			time.Sleep(time.Millisecond)
		}
		if before {
			thawed = thaw()
		}
		server.input.readAt.Store(0) // as on any new connection
		server.take(4 * Plenty)
		stale := Stale(server)
		stalled := time.Since(began) > staleAfter/2 || processPulse().beat() != thawed
		if stale != before && (before || !stalled) {
			t.Errorf("the connection was made before the thaw: %v, and its input is stale: %v", before, stale)
		}
	}
}
