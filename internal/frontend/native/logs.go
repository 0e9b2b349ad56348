package native

import (
	"errors"

	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/frontend/frame"
	pb "github.com/theseus-mem/theseus/internal/wire/clientpb"
)

func (s *session) subscribeToLog(sub *subscription, req *pb.Request) (err error) {
	if sub.log, err = s.frontend.hub.Follow(sub.name, frame.DecodeLogRange(req), s.pass, func() { s.out.schedule(sub) }); err == nil {
		sub.stop = sub.log.Stop
	}
	return err
}

// sendLogPage gives the follower of a log its turn, which is one page or one part.
func (s *session) sendLogPage(sub *subscription) {
	if sub.ended.Load() {
		return
	}
	if sub.sending == nil {
		page, err := sub.log.Next()
		if errors.Is(err, api.ErrUnauthenticated) {
			s.out.finish(err)
		} else if err != nil {
			s.noteEnded(sub)
			s.refuse(sub.id, err)
		}
		if page == nil {
			return
		}
		encoded, _ := (&pb.Response{Log: frame.EncodeLogPage(page)}).MarshalVT() // these messages have nothing that can fail
		sub.sending = &event{rest: encoded}
	}
	if s.goOn(sub, &sub.sending, true) {
		s.out.schedule(sub)
	}
}
