package reconfig

import "github.com/theseus-mem/theseus/internal/core/quorum"

// maxLogResends bounds how often a leaver sends its log again, to all members together. A member
// may be waiting for the log of an earlier departure, which will never come.
const maxLogResends = 12

// bequest is a removed member's vote log on its way to the members, for the sake of writes that they may have to retry.
type bequest struct {
	owed    uint64 // the copy's last configuration, if it was muted when it left that
	syncing bool
	message *Message
	resends int
}

// leave is for a copy that has just learnt that lastConfig was its last.
func (s *Shard) leave(lastConfig uint64) {
	if s.bequest = (bequest{}); s.votes() {
		s.handOnLog(lastConfig)
	} else if s.record.Since != 0 {
		s.bequest.owed = lastConfig
	}
}

// handOnOwedLog is for a copy that has been woken. After a slow restart it may have lost its seat, and still have its log.
// A disk that had to catch up may be old, and can't even say how much it has forgotten.
func (s *Shard) handOnOwedLog() {
	if s.bequest.owed != 0 && !s.caughtUp && s.votes() && !s.record.View.Has(s.self) {
		s.leave(s.bequest.owed)
	}
}

// handOnLog waits for the sync, after which no restart can add to the log.
func (s *Shard) handOnLog(lastConfig uint64) {
	replica := s.copy
	s.bequest.syncing = true
	s.host.AfterSync(func() {
		if s.copy != replica {
			return
		}
		m := &Message{Kind: HandOnLog, Log: replica.Log.Final(lastConfig), Seen: replica.Log.Seen()}
		s.bequest = bequest{message: m}
		for id := range s.record.View.Others(s.self) {
			s.host.Tell(id, m)
		}
		if s.advanceDue && !s.record.View.Has(s.self) { // which has held its question back
			s.advance()
		}
	})
}

// resendLog is for a member that still awaits the log. It reports whether the member will answer again.
func (s *Shard) resendLog(to quorum.ServerID) bool {
	if s.bequest.message == nil || s.bequest.resends == maxLogResends {
		return false
	}
	s.bequest.resends++
	s.host.Tell(to, s.bequest.message)
	s.host.Tell(to, &Message{Kind: CheckView})
	return true
}
