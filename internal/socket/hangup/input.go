package hangup

import (
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"
)

// Plenty of unread bytes may have filled a socket's buffer. Linux's smallest default window is twice as large.
const Plenty = 16 << 10

// A server that has been silent for longSilence, with input waiting, may have outlasted its caller's time limit.
const longSilence = 100 * time.Millisecond

// A wait for a reset is itself a silence. If that always led to another, a pipeline would never speed up again.
// So just after one, it takes an answer as slow as this.
const slowAnswer = 250 * time.Millisecond

// Input notes how long a connection's bytes lay in the kernel, which can be told only before they are read. The zero value is ready.
//
// An open connection is no proof of a caller. Its close queues behind whatever a full buffer holds back, and a proxy may never pass it on.
type Input struct {
	gone    atomic.Bool  // the caller closed while its bytes lay unread
	heldUp  atomic.Bool  // Plenty of them did, so a close may be hidden
	covered atomic.Bool  // and Uncover has yet to look for it
	stale   atomic.Bool  // they lay for so long that any caller may have given up
	undated atomic.Bool  // and some may be much older than the newest, so a close that came with those excuses nothing
	readAt  atomic.Int64 // the pulse's number at the last Read
	wokeAt  atomic.Int64 // since the pulse began: when bytes last woke the reader, with the process running steadily
	askedAt atomic.Int64 // wokeAt, as it was when a request's bytes last came

	waitedAfter atomic.Uint64 // the bytes that had come when the caller was last seen to wait with its side open
	unanswered  atomic.Uint64 // one more than the segments that had been sent when it was last seen to wait for slowAnswer
	resetBy     atomic.Int64  // since the pulse began: when a caller whose close is hidden will have refused the latest answer
	ackedBefore atomic.Uint64 // bytes, before that answer

	deciding sync.Mutex    // held while a write is judged after its wait for a reset; guards passedAt
	passedAt time.Duration // since the pulse began: when one last went on
	early    atomic.Bool   // such a write is reading ahead, so the bytes have only waited their turn

	// Only reads touch these.
	segmentsRead uint32 // when the socket was last found empty
	waiting      bool   // since then, so the first byte has woken the reader, or the thaw has
	lastRead     time.Time
	behind       bool      // the last read may have left some bytes, so a full buffer is only back-pressure
	staleBytes   int       // that have yet to be read
	sentBefore   uint32    // segments, when those were found
	restBy       time.Time // until when the rest of their pipeline, which a full buffer held back, may follow them
}

// inputOf returns nil if no layer of the connection has an Input.
func inputOf(conn net.Conn) *Input {
	for {
		switch c := conn.(type) {
		case interface{ Input() *Input }:
			return c.Input()
		case interface{ NetConn() net.Conn }:
			conn = c.NetConn()
		default:
			return nil
		}
	}
}

// GaveUp is the function of that name, with what the input has shown. The Input may be nil.
func (in *Input) GaveUp(fd int, secure bool) bool {
	if in == nil {
		return GaveUp(fd, secure)
	}
	s := socketState(fd)
	if !s.closed {
		if s.quiet > patience {
			in.waitedAfter.Store(s.received)
		}
		if min(s.silent, s.quiet) >= slowAnswer {
			in.unanswered.Store(s.sent + 1)
		}
		now := time.Since(processPulse().began)
		if s.stoodStill(slowAnswer) || s.stoodStill(longSilence) && now-time.Duration(in.resetBy.Load()) >= longSilence {
			in.resetBy.Store(int64(now + 2*s.roundTrip + 5*patience))
			in.ackedBefore.Store(s.acked)
		}
		return in.gone.Load()
	}
	return in.gone.Load() || in.heldUp.Load() || in.closedAfterWaiting(s, secure) || GaveUp(fd, secure) && !(secure && in.closedAsItAsked(fd))
}

// closedAfterWaiting reports whether a caller that was seen to wait has sent only its close since. No answer can hide that.
// After a long wait, and until an answer, it may also have sent anything else, such as a last QUIT.
func (in *Input) closedAfterWaiting(s state, secure bool) bool {
	const fin, tlsGoodbye = 1, 31 // bytes, at most
	before := in.waitedAfter.Load()
	return in.unanswered.Load() == s.sent+1 || before != 0 && (s.received <= before+fin || secure && s.received <= before+fin+tlsGoodbye)
}

// ClosedAfterLastWords reports whether a caller has closed, and had gone unanswered for long when its last bytes came, such as a QUIT.
// asked is when the oldest request that has no answer was read. Ask before each answer, which hides this.
func ClosedAfterLastWords(conn net.Conn, asked time.Time) bool {
	waited := time.Since(asked)
	if waited < slowAnswer {
		return false
	}
	s := stateOf(conn)
	return s.closed && !s.unsent && min(waited, s.silent)-s.quiet >= slowAnswer
}

// closedAsItAsked goes by when the reader got the request, since TLS's goodbye has hidden the kernel's time for that.
func (in *Input) closedAsItAsked(fd int) bool {
	askedAt := time.Duration(in.askedAt.Load())
	closedAt := time.Since(processPulse().began) - socketState(fd).unheard
	return askedAt != 0 && (closedAt-askedAt).Abs() <= patience && !GaveUp(fd, false)
}

// Requests reads conn, and tells its Input which reads have brought more than TLS's own bytes.
func Requests(conn net.Conn) io.Reader { return requests{conn, inputOf(conn)} }

type requests struct {
	conn net.Conn
	in   *Input // may be nil
}

func (r requests) Read(b []byte) (int, error) {
	n, err := r.conn.Read(b)
	if n > 0 && r.in != nil {
		r.in.askedAt.Store(r.in.wokeAt.Load())
	}
	return n, err
}

// frozen reports whether the process has stood still since the last Read.
func (in *Input) frozen() bool { return in.readAt.Load() != processPulse().beat() }

// Stale reports whether the input has lain, read or unread, for so long that its caller may have given up without closing. Ask Abandoned first.
func Stale(conn net.Conn) bool {
	in := inputOf(conn)
	return in != nil && (in.stale.Load() || in.frozen()) && (in.undated.Load() || !stateOf(conn).closed) // or else it closed as it sent
}

// StaleOrReset is Stale for a reader that stops reading while its requests wait. A close may lie behind the
// unread ones. So after a slow answer it waits for the reset that a closed socket sends back, and heeds a close that comes meanwhile.
// readAhead is as for Uncover, but runs beside the reader, and must not wait for long.
func StaleOrReset(conn net.Conn, readAhead func() int) bool {
	in := inputOf(conn)
	return in != nil && in.answerRefused(conn, readAhead) || Stale(conn)
}

// answerRefused is also true of an answer that the caller is very slow to acknowledge, since its reset may be as slow.
func (in *Input) answerRefused(conn net.Conn, readAhead func() int) bool {
	left := time.Duration(in.resetBy.Load()) - time.Since(processPulse().began)
	if left <= 0 {
		return false
	}
	time.Sleep(left)
	for began := time.Now(); time.Since(began) < 2*staleAfter; time.Sleep(patience) {
		if s := stateOf(conn); s.reset || !s.inFlight || s.acked > in.ackedBefore.Load() {
			return !in.callerIsThere(conn, readAhead)
		}
	}
	return true
}

// callerIsThere lets no write begin behind input that has stood still for staleAfter, and may hide a close.
// If writes are under way with no answer to draw a reset, as those of one large command are, it first reads ahead.
func (in *Input) callerIsThere(conn net.Conn, readAhead func() int) bool {
	in.deciding.Lock()
	defer in.deciding.Unlock()
	s := stateOf(conn)
	underWay := time.Since(processPulse().began)-in.passedAt < staleAfter
	if underWay && !s.closed && s.stoodStill(staleAfter) {
		in.unanswered.Store(s.sent + 1)
		in.early.Store(true)
		readOn(conn, func() int {
			if Stale(conn) { // as in Uncover
				return 0
			}
			return readAhead()
		})
		in.early.Store(false)
		s = stateOf(conn)
	}
	if s.reset || s.closed && Abandoned(conn) || s.stoodStill(staleAfter) && !(underWay && s.closed) {
		return false
	}
	in.passedAt = time.Since(processPulse().began)
	return true
}

// InDoubt is Stale for a reader that can't Uncover. It also reports whether a close may still be hidden behind further requests.
func InDoubt(conn net.Conn) bool {
	if in := inputOf(conn); in != nil && in.heldUp.Load() {
		if s := stateOf(conn); s.closed || s.unread >= Plenty {
			return true
		}
		in.heldUp.Store(false)
	}
	return Stale(conn)
}

// Uncover lets a close through that a full buffer may be hiding, for a reader whose requests come in long pipelines. It reads on for as long as bytes come.
// readAhead must take some off the connection without acting on them, and return how many. It is called only when there are some.
func Uncover(conn net.Conn, readAhead func() int) {
	if in := inputOf(conn); in != nil && !in.stale.Load() && in.covered.Swap(false) { // to read past stale bytes would let them pass for fresh
		readOn(conn, readAhead)
	}
}

func readOn(conn net.Conn, readAhead func() int) {
	const (
		mostUnsent = 16 << 20        // that a caller's kernel holds for a socket that it has closed
		mostDelay  = 2 * time.Second // for a caller that is there, and never pauses
	)
	began, total, quiet := time.Now(), 0, false
	for s := stateOf(conn); !s.closed && total < mostUnsent && time.Since(began) < mostDelay; s = stateOf(conn) {
		if s.unread > 0 {
			n := readAhead()
			if total, quiet = total+n, false; n == 0 { // there is no room
				return
			}
		} else if quiet {
			return
		} else {
			quiet = true
			time.Sleep(s.roundTrip + 2*patience)
		}
	}
}

// state is a socket's at one moment.
type state struct {
	closed    bool // by the caller
	reset     bool
	inFlight  bool          // some of the server's bytes are
	acked     uint64        // of those
	unsent    bool          // some wait for the caller to make room
	unread    int           // bytes
	silent    time.Duration // since the server's last bytes
	roundTrip time.Duration
	unheard   time.Duration // since the caller's last packet
	quiet     time.Duration // since its last bytes
	received  uint64        // bytes
	sent      uint64        // segments with data
}

// stoodStill reports whether some bytes are unread, and none have gone either way for so long.
func (s state) stoodStill(d time.Duration) bool { return s.unread > 0 && min(s.silent, s.quiet) >= d }

func stateOf(conn net.Conn) state {
	s := state{closed: true, reset: true}
	control(conn, func(fd int, _ bool) { s = socketState(fd) })
	return s
}
