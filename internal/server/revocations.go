package server

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/core/placement"
	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/mesh"
)

var errNoTokens = fmt.Errorf("%w: this server has no --credentials, so it checks no tokens", api.ErrInvalid)

// Revoke implements api.Revoker. A cluster without credentials takes a backup's revocations, since it may be secured later.
func (s *Server) Revoke(ctx context.Context, r api.Revocation) (time.Time, error) {
	switch {
	case s.gate == nil && len(r.Subjects) > 0:
		return time.Time{}, errNoTokens
	case !s.Ready():
		return time.Time{}, api.ErrNotReady
	}
	if err := s.checkFirstUse(); err != nil {
		return time.Time{}, err
	}
	before, err := s.revocations.Revoke(ctx, r, s.commonWallClock())
	if s.raiseVersionIfRevoked(); err == nil && len(r.Subjects) > 0 {
		s.log.Info("revoked tokens", "subjects", len(r.Subjects), "first", r.Subjects[0], "before", before.UTC())
	}
	return before.UTC(), err
}

// Revocations implements api.Revoker. If their object is out of reach, this server's copy will do.
func (s *Server) Revocations(ctx context.Context) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	s.revocations.Refresh(ctx)
	return s.revocations.Encoded(), nil
}

// commonWallClock is the time by most machines. Tokens are dated by such a clock, which the cluster's can lead.
func (s *Server) commonWallClock() time.Time {
	now, own := time.Now().Add(s.cfg.ClockError), s.mesh.ClockError()
	if wrong := own - commonClockError(s.store.ID(), own, s.mesh.Members()); wrong.Abs() >= wrongClock {
		return now.Add(-wrong)
	}
	return now
}

// commonClockError is the median over the machines of the members, which include this server. An unknown machine has one server.
func commonClockError(self quorum.ServerID, own time.Duration, members []mesh.Member) time.Duration {
	type machine struct {
		region string
		name   placement.Machine
		server quorum.ServerID
	}
	byMachine := map[machine]time.Duration{}
	for _, m := range members {
		key := machine{region: m.Region, name: m.Machine}
		if m.Machine == 0 {
			key.server = m.ID
		}
		if m.ID == self {
			byMachine[key] = own
		} else if _, counted := byMachine[key]; !counted {
			byMachine[key] = time.Duration(m.ClockError) * time.Second
		}
	}
	errs := slices.Sorted(maps.Values(byMachine))
	return errs[len(errs)/2]
}

// applyRevocations ends the connections of those who have been revoked, and saves the list.
func (s *Server) applyRevocations() {
	for {
		select {
		case <-s.revocations.Changed:
		case <-s.life.Done():
			return
		}
		if s.raiseVersionIfRevoked(); s.gate != nil {
			s.gate.Review()
		}
		s.event(func() {
			s.saveVersion()
			s.engine.Changed(s.store.SetRecord(revocationsKey, s.revocations.Encoded()))
		})
	}
}
