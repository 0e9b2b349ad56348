package hangup

import (
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestOnAnOldKernelAFreezeStopsNoLaterWrite(t *testing.T) {
	for _, kernel := range []struct {
		name   string
		lacks  func(*unix.TCPInfo)
		guards bool
	}{
		{"4.6", func(info *unix.TCPInfo) { info.Bytes_sent = 0 }, true},
		{"3.10", func(info *unix.TCPInfo) {
			info.Bytes_sent, info.Data_segs_in, info.Data_segs_out, info.Notsent_bytes, info.Bytes_acked, info.Bytes_received = 0, 0, 0, 0, 0, 0
		}, false},
	} {
		t.Run(kernel.name, func(t *testing.T) {
			actual := tcpInfo
			defer func() { tcpInfo = actual }()
			tcpInfo = func(fd int) (*unix.TCPInfo, error) {
				info, err := actual(fd)
				kernel.lacks(info)
				return info, err
			}
			server, caller := withPlentyUnread(t)
			server.take(1)
			server.input.readAt.Store(-1) // as after a freeze
			if server.take(3 * Plenty); Stale(server) != kernel.guards {
				t.Errorf("the input that waited out the freeze is stale: %v", Stale(server))
			}
			for range 100 { // a busy machine may freeze again
				server.Write([]byte("an answer"))
				caller.Write([]byte("the next write"))
				if server.take(Plenty); !Stale(server) {
					return
				}
				time.Sleep(patience)
			}
			t.Error("every later write is refused")
		})
	}
}
