package server

import (
	"fmt"
	"strconv"
	"time"

	"github.com/theseus-mem/theseus/internal/core/clock"
)

// savedClock is what the disk has been given of the cluster clock. It belongs to the loop.
//
// A clock.Saved takes two records. The time changes every second. The claim seldom does, and most servers never write one.
type savedClock struct {
	second    uint64 // in microseconds
	claim     savedClaim
	proposals uint64 // as of the latest save
	seq       uint64 // of the first save with that number, until it is synced
	asked     uint64 // the proposals when there was last a reason to save
}

// savedClaim is the part of a clock.Saved that has a record of its own.
type savedClaim struct {
	lead, stopped time.Duration
	words         uint64
	leftOut       time.Duration
	stepped       bool
}

func claimOf(t clock.Saved) savedClaim {
	return savedClaim{t.Lead, t.Stopped, t.Words, t.LeftOut, t.Stepped}
}

// saveClock saves each whole second of the cluster clock as it begins, and returns the time until the next.
// If all servers stop, and their wall clocks are then behind, they all resume from the same time.
func (s *Server) saveClock() time.Duration {
	now, disk := s.mesh.Now(), &s.savedClock
	past := now % 1e6
	if proposals := s.mesh.ClockProposals(); s.node.Status().Ready() && (proposals != disk.asked || now-past != disk.second) {
		disk.second, disk.asked = now-past, proposals
		if t, proposals, ok := s.mesh.ClockToSave(); ok {
			if seq := s.saveTime(t); proposals != disk.proposals {
				disk.proposals, disk.seq = proposals, seq
			}
		}
	}
	return time.Second - time.Duration(past)*time.Microsecond
}

// saveTime saves the claim first, so that no time is read back with an older one.
func (s *Server) saveTime(t clock.Saved) (seq uint64) {
	if claim := claimOf(t); claim != s.savedClock.claim {
		s.savedClock.claim = claim
		s.engine.Changed(s.store.SetRecord(claimKey, claim.encode()))
	}
	return s.engine.Changed(s.store.SetRecord(clockKey, strconv.AppendUint(nil, packTime(t), 10)))
}

func (s *Server) clockSynced(seq uint64) {
	if disk := &s.savedClock; disk.seq != 0 && seq >= disk.seq {
		disk.seq = 0
		s.mesh.ClockSaved(disk.proposals)
	}
}

const claimFormat = "%d %d %d %d %t"

func (c savedClaim) encode() []byte {
	return fmt.Appendf(nil, claimFormat, c.lead, c.stopped, c.words, c.leftOut, c.stepped)
}

func parseClaim(b []byte) (c savedClaim, err error) {
	_, err = fmt.Sscanf(string(b)+" 0 0 0", claimFormat, &c.lead, &c.stopped, &c.words, &c.leftOut, &c.stepped) // earlier releases saved two numbers, or three
	return c, err
}

// packTime is whole seconds in microseconds, with the rest in the last three digits.
// Those are the lag in milliseconds, made even, or odd if it is negative. No lag is as small as 1, which stands for Led.
func packTime(t clock.Saved) uint64 {
	rest := t.Lag.Abs().Milliseconds() &^ 1
	if t.Lag < 0 || t.Lag == 0 && t.Led {
		rest++
	}
	return uint64(t.Time.Truncate(time.Second).Microseconds() + rest)
}

func unpackTime(packed uint64, claim savedClaim) clock.Saved {
	rest := time.Duration(packed % 1000)
	t := clock.Saved{
		Time: time.Duration(packed) * time.Microsecond, Lag: rest &^ 1 * time.Millisecond, Led: rest == 1,
		Lead: claim.lead, Stopped: claim.stopped, Words: claim.words, LeftOut: claim.leftOut, Stepped: claim.stepped,
	}
	if rest%2 == 1 {
		t.Lag = -t.Lag
	}
	return t
}
