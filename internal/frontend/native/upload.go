package native

import (
	"time"

	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/core/timing"
	"github.com/theseus-mem/theseus/internal/frontend/frame"
	pb "github.com/theseus-mem/theseus/internal/wire/clientpb"
)

// uploadNoteEvery is well within the least time for which a client bears silence.
const uploadNoteEvery = 50 * time.Millisecond

// upload follows a request that is slow to arrive. Its client can't see the bytes move, and its
// pings wait behind them, so it would take this server for dead.
type upload struct {
	wanted bool  // by the hello
	frame  int64 // the one that began at began
	began  time.Time
	toldAt time.Time
	since  time.Time // when the present run of slow frames began
}

// noteUpload is given the part of a frame's body that has arrived.
func (s *session) noteUpload(part []byte) {
	u := &s.upload
	if !u.wanted || len(part) < frame.IDBytes {
		return
	}
	now := time.Now()
	if u.frame != s.begun {
		u.frame, u.began = s.begun, now
	}
	id, err := frame.ID(part)
	if err != nil || min(now.Sub(u.began), now.Sub(u.toldAt)) < uploadNoteEvery {
		return
	}
	if now.Sub(u.toldAt) > timing.Stall {
		u.since = u.began
	}
	u.toldAt = now
	s.out.send(&pb.Response{Receiving: id})
}

// delay is how long a request that has just arrived may have been held up by itself and the slow frames before it.
func (u *upload) delay() time.Duration {
	if u.toldAt.IsZero() || time.Since(u.toldAt) > timing.Stall {
		return 0
	}
	return min(time.Since(u.since), api.MaxTimeout)
}

// slow reports whether a request is still arriving that its client has been told of. So many frames have arrived whole.
func (u *upload) slow(finished int64) bool { return u.frame > finished && u.toldAt.After(u.began) }
