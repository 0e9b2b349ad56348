package hangup

import (
	"net"
	"time"

	"golang.org/x/sys/unix"
)

// Read is conn.Read, after a look at what is waiting.
func (in *Input) Read(conn *net.TCPConn, b []byte) (n int, err error) {
	raw, err := conn.SyscallConn()
	if err != nil {
		return 0, err
	}
	err = raw.Read(func(fd uintptr) bool {
		beat := processPulse().beat()
		if in.look(int(fd)); beat != in.readAt.Load() {
			in.lookAfterFreeze(int(fd))
		}
		var failure error
		n, failure = unix.Read(int(fd), b)
		if in.behind = n == len(b); n > 0 {
			in.lastRead, in.staleBytes = time.Now(), max(0, in.staleBytes-n)
			if in.readAt.Store(beat); in.waiting && processPulse().steady() {
				in.wokeAt.Store(int64(in.lastRead.Sub(processPulse().began)))
			}
		}
		if failure == unix.EAGAIN || n > 0 && !in.behind { // a freeze may come before the next read finds it empty
			in.noteEmpty(int(fd))
		}
		in.waiting = failure == unix.EAGAIN
		return !in.waiting
	})
	if err != nil || n <= 0 {
		return conn.Read(b) // which puts the end or the failure in package net's terms
	}
	return n, nil
}

// BeforeRead takes the place of Read for a reader that has the descriptor, and never waits.
func (in *Input) BeforeRead(fd int) {
	in.look(fd)
	in.lastRead, in.staleBytes = time.Now(), 0
}

// look comes before each read.
func (in *Input) look(fd int) {
	if time.Since(in.lastRead) < patience && !in.stale.Load() {
		return
	}
	info, err := tcpInfo(fd)
	if err != nil {
		return
	}
	// The newest bytes came so long ago, and the caller has heard nothing for silent.
	lay, silent := milliseconds(info.Last_data_recv), milliseconds(info.Last_data_sent)
	stoodStill := lay >= patience && silent >= longSilence && info.Notsent_bytes == 0 && info.Unacked == 0
	restComes := in.behind || time.Now().Before(in.restBy) && time.Since(in.lastRead) < delayedAck+time.Duration(info.Rtt)*time.Microsecond
	answered := in.stale.Load() && in.staleBytes == 0 && !restComes && info.Data_segs_out != in.sentBefore
	if !stoodStill && !answered {
		return
	}
	s := socketState(fd)
	if s.unread == 0 {
		return
	}
	if answered {
		in.stale.Store(false)
		in.undated.Store(false)
	}
	if !stoodStill {
		return
	}
	behind := in.behind || in.early.Load()
	if s.unread >= Plenty && !behind {
		in.covered.Store(true)
		in.heldUp.Store(true)
	}
	if s.closed && lay-milliseconds(info.Last_ack_recv) > patience {
		in.gone.Store(true)
	}
	// Bytes behind others that the reader had left have only waited their turn in a pipeline.
	if min(lay, silent) >= staleAfter && !behind {
		in.markStale(s.unread, info)
	}
}

// lookAfterFreeze takes all input for stale if some may have waited out the freeze. The kernel dates only the newest segment.
func (in *Input) lookAfterFreeze(fd int) {
	info, err := tcpInfo(fd)
	unread := socketState(fd).unread
	if err != nil || unread == 0 {
		return
	}
	// Until the server's first bytes, the kernel counts its silence from the handshake.
	if in.lastRead.IsZero() && info.Data_segs_out == 0 && milliseconds(info.Last_data_sent)+longSilence < processPulse().sinceThaw() {
		return // the connection is newer than the freeze
	}
	lay := milliseconds(info.Last_data_recv)
	undated := info.Data_segs_in-in.segmentsRead > 1 && (!in.waiting || lay+longSilence >= processPulse().sinceThaw())
	if undated {
		in.undated.Store(true)
	}
	if in.behind || undated || lay >= staleAfter {
		in.markStale(unread, info)
	}
	if in.behind && unread >= Plenty {
		in.restBy = time.Now().Add(staleAfter)
	}
}

func (in *Input) noteEmpty(fd int) {
	info, err := tcpInfo(fd)
	if unread, _ := unix.IoctlGetInt(fd, unix.SIOCINQ); err == nil && unread == 0 { // last, so that no unread segment is counted
		in.segmentsRead = info.Data_segs_in
	}
}

func (in *Input) markStale(unread int, info *unix.TCPInfo) {
	if info.Data_segs_in == 0 { // this kernel counts no segments, so no answer could end the doubt
		return
	}
	in.staleBytes, in.sentBefore = unread, info.Data_segs_out
	in.stale.Store(true)
}

func milliseconds(n uint32) time.Duration { return time.Duration(n) * time.Millisecond }

func socketState(fd int) state {
	unread, _ := unix.IoctlGetInt(fd, unix.SIOCINQ) // first, so that a close which comes with the last bytes isn't missed
	info, err := tcpInfo(fd)
	if err != nil {
		return state{}
	}
	return state{
		closed: info.State != unix.BPF_TCP_ESTABLISHED, unread: unread, roundTrip: time.Duration(info.Rtt) * time.Microsecond,
		unheard: milliseconds(info.Last_ack_recv), quiet: milliseconds(info.Last_data_recv), received: info.Bytes_received,
		reset: info.State == unix.BPF_TCP_CLOSE, silent: milliseconds(info.Last_data_sent), inFlight: info.Unacked > 0, acked: info.Bytes_acked, sent: uint64(info.Data_segs_out),
		unsent: info.Notsent_bytes > 0,
	}
}
