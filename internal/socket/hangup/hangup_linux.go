package hangup

import (
	"time"

	"golang.org/x/sys/unix"
)

// A caller that has been sent something may take this long, and a round trip, just to acknowledge it.
const delayedAck = 250 * time.Millisecond

// tcpInfo leaves zero the fields that the kernel lacks. Use none that is newer than Linux 4.6, as Bytes_sent is. Tests replace it to imitate old kernels.
var tcpInfo = func(fd int) (*unix.TCPInfo, error) {
	return unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO)
}

// GaveUp reports whether the caller at a TCP socket has reset it, or has closed it after waiting. Once the server
// has answered, it may report false again. TLS says goodbye in bytes, which hide when the last request came,
// so there the wait counts from the server's own last bytes.
func GaveUp(fd int, secure bool) bool {
	info, err := tcpInfo(fd)
	switch {
	case err != nil || info.State == unix.BPF_TCP_ESTABLISHED:
		return false
	case info.State != unix.BPF_TCP_CLOSE_WAIT:
		return true
	case info.Notsent_bytes > 0 || info.Unacked > 0:
		return false // its latest packet may be about those. If it has gone, it will reset the connection
	}
	// These are milliseconds ago, and the close is an acknowledgement too.
	began := min(info.Last_data_recv, info.Last_data_sent)
	if secure && info.Last_data_sent > info.Last_data_recv+info.Rtt/1000 {
		began = info.Last_data_sent - info.Rtt/1000
	}
	quiet := (time.Duration(began) - time.Duration(info.Last_ack_recv)) * time.Millisecond
	if info.Data_segs_out == 0 || info.Last_data_sent > info.Last_data_recv+info.Rtt/1000 {
		return quiet > patience
	}
	return quiet > delayedAck+time.Duration(info.Rtt)*time.Microsecond
}
