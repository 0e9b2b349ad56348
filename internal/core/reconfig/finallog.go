package reconfig

import "github.com/theseus-mem/theseus/internal/core/quorum"

// maxLogResends bounds how often a leaver sends its log again, to all members together.
const maxLogResends = 12

// finalLog is a removed member's vote log on its way to the members, for the sake of writes that they may have to retry.
type finalLog struct {
	owed    uint64 // the copy's last configuration, if it was muted when it left that
	outBy   uint64 // the configuration in which it heard that it had left
	syncing bool
	message *HandOnLog
	resends int
}

// leave is for a copy that has just learnt that lastConfig was its last.
func (s *Shard) leave(lastConfig uint64) {
	if s.finalLog = (finalLog{outBy: s.record.View.Current.Number}); s.votes() {
		s.handOnLog(lastConfig)
	} else if s.record.Since != 0 {
		s.finalLog.owed = lastConfig
	}
}

// handOnOwedLog is for a copy that has been woken. After a slow restart it may have lost its seat, and still have its log.
// A disk that had to catch up may be old, and can't even say how much it has forgotten.
func (s *Shard) handOnOwedLog() {
	if s.finalLog.owed != 0 && !s.caughtUp && s.votes() && !s.record.View.Has(s.self) {
		s.handOnLog(s.finalLog.owed)
	}
}

// handOnLog waits for the sync, after which no restart can add to the log.
func (s *Shard) handOnLog(lastConfig uint64) {
	replica := s.copy
	s.finalLog.syncing = true
	s.host.AfterSync(func() {
		if s.copy != replica {
			return
		}
		m := &HandOnLog{Log: replica.Log.Final(lastConfig), Seen: replica.Log.Seen()}
		s.finalLog = finalLog{message: m, outBy: s.finalLog.outBy}
		for id := range s.record.View.Others(s.self) {
			s.host.Tell(id, m)
		}
		if s.advanceDue && !s.record.View.Has(s.self) { // which has held its question back
			s.advance()
		}
	})
}

// resendLog is for a member that awaits the log of the given configuration. It reports whether the member will answer again.
//
// A copy that slept may have stayed a member for longer than it knows. It has done nothing since, and
// can't have joined again without hearing that it had left. So its log serves for any of the configurations that it missed.
func (s *Shard) resendLog(to quorum.ServerID, config uint64) bool {
	b := &s.finalLog
	if b.message == nil || b.resends == maxLogResends || config < b.message.Log.Config || config >= b.outBy {
		return false
	}
	b.resends++
	m, log := *b.message, *b.message.Log
	m.Log, log.Config = &log, config
	s.host.Tell(to, &m)
	s.host.Tell(to, &CheckView{})
	return true
}
