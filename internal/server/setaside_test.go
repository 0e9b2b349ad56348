package server

import (
	"errors"
	"path/filepath"
	"testing"

	"github.com/theseus-mem/theseus/internal/store"
)

func TestAnUnknownRecordIsNoDamage(t *testing.T) {
	cfg := configOnFreePorts(t, "a")
	s, err := store.Open(store.Options{Dir: cfg.DataDir, Region: cfg.Region})
	if err != nil {
		t.Fatal(err)
	}
	s.SetRecord("from a newer release", []byte{1})
	if err := s.Close(); err != nil {
		t.Fatal(err)
	}
	drain := make(chan struct{})
	close(drain)
	err = Run(t.Context(), cfg, drain)
	if aside, _ := filepath.Glob(filepath.Join(cfg.DataDir, "set-aside*")); !errors.Is(err, store.ErrVersion) || len(aside) > 0 {
		t.Fatalf("the server ended with %v, and set aside %v", err, aside)
	}
}
