package node

import (
	"time"

	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/register"
)

// flushPatience is how long a Flush waits for a silent member. The client's next try may find it replaced.
const flushPatience = 5 * time.Second

// A plain write of unknown outcome may be on one member's disk, and surface at any time. It would then undo
// updates, whose tags are just above what they found. Once the members have forgotten their votes, no
// retry can finish it. A Flush is how its client makes sure of it before an update, at any age.
//
// Request.Known has the write's id, and a time above all its tags. A Flush succeeds once the write
// can't become the object's latest version any more, unless it is that already:
//
//   - Usually a read finds the write, or a later one.
//   - If not, every member promises to vote for none of its attempts, and has a quorum hold its own latest version.
//     Whichever member stored the write first did so before its promise.
//   - A former member may have it too. None can take its seat back unless the view has a stand-in,
//     and the promise also refuses their late messages (Replica.fromFormerMember).
//     A member that may still pull from one makes no promise (reconfig/successor.go).
func (r *router) flush(s *shard, req Request, done func(Reply)) {
	write, deadline := req.Known, r.Now()+req.Timeout
	if write.Time > r.host.Time() { // a client must never push a cutoff into the future
		done(status(register.Unavailable))
		return
	}
	if s.Sequenced() {
		r.withdraw(s, req, done)
		return
	}
	r.admit(s, 0, Request{Op: Read, Name: req.Name, Timeout: req.Timeout}, func(read Reply) {
		size := len(read.Version.Value.Data)
		done := func(reply Reply) {
			reply.Size = size // for the client's limit on bytes
			done(reply)
		}
		switch found := read.Version.Tag; {
		case read.Status != register.OK:
			done(status(register.Unavailable))
		case found.Time >= write.Time || found.WriteID() == write.WriteID():
			done(Reply{})
		default:
			r.After(0, func() { r.flushMembers(s, req, deadline, done) })
		}
	})
}

func (r *router) flushMembers(s *shard, req Request, deadline time.Duration, done func(Reply)) {
	view := s.View()
	req.Timeout = min(deadline-r.Now(), flushPatience)
	if req.Timeout <= 0 || view.Joint() || len(view.Current.StandIns) > 0 {
		done(status(register.Unavailable))
		return
	}
	req.Sum = uint64(view.Epoch())
	open, result := len(view.Current.Members), register.OK
	for _, id := range view.Current.Members {
		r.admit(s, id, req, func(reply Reply) {
			if reply.Status != register.OK {
				result = register.Unavailable
			}
			if open--; open == 0 {
				done(status(result))
			}
		})
	}
}

// flush is one member's part.
func (c *coordinator) flush(s *shard, req *Request, deadline time.Duration, done func(register.Result)) {
	name, until, epoch := req.Name, req.Known.Time, quorum.Epoch(req.Sum)
	s.RaiseCutoff(req.Known.Time, func() {
		switch {
		case !s.Serves() || s.View().Epoch() < epoch:
			done(register.Result{Status: register.Moved})
		case s.View().Epoch() > epoch || !s.Complete() || s.Behind():
			done(register.Result{Status: register.Unavailable})
		default:
			latest := register.HeadStart{Held: s.Copy().Entry(name).Tag}
			s.Copy().ReadNow(name, latest, deadline, func(res register.Result) {
				c.After(0, func() { // a read's callback must not call into the copy
					if res.Status == register.OK && s.Serves() && !s.OutOfRoom() {
						s.NoteFlush(name, until)
					}
					c.AfterSync(func() { done(register.Result{Status: res.Status}) })
				})
			})
		}
	})
}
