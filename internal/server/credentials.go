package server

import (
	"time"

	"github.com/theseus-mem/theseus/internal/auth"
)

// renewBefore is how long before its certificate expires a server starts to warn.
const renewBefore = 30 * 24 * time.Hour

// followCredentials takes in new keys, and ends connections whose tokens have lapsed.
func (s *Server) followCredentials() {
	if s.keys == nil {
		return
	}
	var trouble string
	var warnedAt time.Time
	for s.pulse(auth.ReviewEvery) {
		changed, err := s.keys.Reload()
		keys := s.keys.Current()
		if changed {
			s.log.Info("took in new credentials", "revision", keys.Revision())
		}
		if err == nil {
			trouble = ""
		} else if err.Error() != trouble {
			trouble = err.Error()
			s.log.Error("cannot read the credentials; keeping the last good ones", "revision", keys.Revision(), "error", err)
		}
		if time.Until(keys.Expires()) < renewBefore && time.Since(warnedAt) > time.Hour {
			warnedAt = time.Now()
			s.log.Warn("the servers' certificate expires soon; run 'theseus credentials renew'", "at", keys.Expires())
		}
		s.gate.Review()
	}
}
