package cluster

import (
	"fmt"
	"os"
	"time"
)

// Wipe empties the disk of a server that isn't running.
func (s *Server) Wipe() error { return os.RemoveAll(s.DataDir) }

// Snapshot keeps a copy of the disk for Rollback.
func (s *Server) Snapshot() error { return s.CopyDisk(s.oldDir()) }

// Rollback gives a server that isn't running the disk of its last Snapshot.
func (s *Server) Rollback() error {
	if _, err := os.Stat(s.oldDir()); err != nil {
		return fmt.Errorf("%s has no snapshot: %w", s.Name, err)
	}
	if err := s.Wipe(); err != nil {
		return err
	}
	return os.Rename(s.oldDir(), s.DataDir)
}

func (s *Server) oldDir() string { return s.DataDir + ".old" }

// CopyDisk replaces dir with the disk as a crash would now leave it. A running
// server is frozen meanwhile.
func (s *Server) CopyDisk(dir string) error {
	if err := os.RemoveAll(dir); err != nil {
		return err
	}
	if s.Running() && !s.Paused() {
		s.Pause()
		defer s.Resume()
		time.Sleep(5 * time.Millisecond) // threads stop a moment after the signal is sent
	}
	return os.CopyFS(dir, os.DirFS(s.DataDir))
}
