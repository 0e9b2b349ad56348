package client

import (
	"fmt"
	"testing"

	"github.com/theseus-mem/theseus/internal/api"
	pb "github.com/theseus-mem/theseus/internal/wire/clientpb"
)

// Four objects are put for thirty frames, on a connection that has yet to deliver anything. What has been sent can't be merged.
func TestPutsAtFrameRateBuildNoBacklogOnAThinUplink(t *testing.T) {
	const objects, frames, size, bytesPerSecond = 4, 30, 1000, 128_000 / 8
	o, cn := &order{queues: map[string]*queue{}, record: new(record)}, &conn{maxChain: api.MaxChain}
	backlog := 0
	for i := range objects * frames {
		name := fmt.Sprint("ball", i%objects)
		o.join(t.Context(), api.Request{Op: api.Put, Name: name, Value: make([]byte, size)}, new(ticket), nil)
		for _, f := range o.queues[name].flights {
			if f.first == nil {
				f.sent(new(pb.Retry), cn)
				backlog += f.bytes
			}
		}
	}
	if backlog < objects*size {
		t.Errorf("only %d bytes were sent, so an object's first put has waited", backlog)
	}
	if backlog > bytesPerSecond {
		t.Errorf("%d bytes are ahead of the next call, or %d s of 128 kbit/s", backlog, backlog/bytesPerSecond)
	}
}
