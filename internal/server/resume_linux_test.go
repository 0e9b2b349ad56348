package server

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/core/tags"
	"github.com/theseus-mem/theseus/internal/core/timing"
	"github.com/theseus-mem/theseus/internal/core/votelog"
	"github.com/theseus-mem/theseus/internal/store"
)

// A retry is safe only if these three reach the node. The simulator has a host of its own, so
// it can't show that the real one passes them on, and a real cluster seldom needs them.
func TestARestartKeepsWhatARetryNeeds(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	servers, db := found(ctx, t, "a", "b", "c")
	var tag register.Tag
	eventually(ctx, t, "put", func() error {
		version, err := db.Put(ctx, "ship", []byte("plank"))
		tag, _ = tags.Parse([]byte(version))
		return err
	})
	for _, s := range servers {
		s.crash()
		<-s.ended
	}

	bounds, votes := 0, 0
	for _, stopped := range servers {
		disk, err := store.Open(stopped.cfg.storeOptions())
		if err != nil {
			t.Fatal(err)
		}
		defer disk.Close()
		s := &Server{cfg: stopped.cfg, log: stopped.cfg.Logger, store: disk}
		saved, _, err := s.readRecords()
		if err != nil {
			t.Fatal(err)
		}
		defer s.votes.Close(true)
		if saved.GCAge <= timing.RetryWindow {
			t.Errorf("tombstones may go after %v, within the retry window", saved.GCAge)
		}
		if saved.TimeBound >= tag.Time {
			bounds++
		}
		if saved.VoteLogs == nil {
			continue
		}
		for _, records := range saved.VoteLogs.Records {
			if slices.ContainsFunc(records, func(r votelog.Record) bool { return r.Proposal.Tag == tag }) {
				votes++
			}
		}
	}
	if tag.IsZero() || bounds < 2 || votes < 2 {
		t.Errorf("a majority voted for %v, but %d servers load a time bound above it, and %d remember their vote", tag, bounds, votes)
	}
}
