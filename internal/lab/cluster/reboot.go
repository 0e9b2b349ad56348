package cluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"

	"github.com/theseus-mem/theseus/internal/ops/credentials"
)

// StopForRestart announces a restart, as 'theseus restart' does, and returns when the server has exited.
func (s *Server) StopForRestart(ctx context.Context) error {
	s.Signal(syscall.SIGUSR1)
	select {
	case <-s.Process().Done():
		return s.cluster.publishAddresses()
	case <-ctx.Done():
		return fmt.Errorf("waiting for %s to stop: %w", s.Name, ctx.Err())
	}
}

// LoseMemory kills the server, and removes what a reboot would take with it: its witness and its vote file.
// Writes that it had not synced stay on its disk.
func (s *Server) LoseMemory() error {
	id := s.ID()
	s.Kill()
	if id == "" {
		return nil // it never ran
	}
	files, err := filepath.Glob(filepath.Join(s.cluster.runtimeDir(), "theseus-*-"+id+"*"))
	for _, file := range files {
		err = errors.Join(err, os.Remove(file))
	}
	return err
}

// runtimeDir is where the servers keep the files that stand for their machines' memory.
func (c *Cluster) runtimeDir() string {
	dir := os.Getenv("RUNTIME_DIRECTORY")
	for _, setting := range c.opts.Env {
		if value, ok := strings.CutPrefix(setting, "RUNTIME_DIRECTORY="); ok {
			dir = value
		}
	}
	return cmp.Or(dir, "/dev/shm")
}

// Operate runs one of the program's commands as the administrator, against the servers at target.
func (c *Cluster) Operate(ctx context.Context, target string, args ...string) error {
	cmd := exec.CommandContext(ctx, c.opts.Binary, append(args, "--addr", target)...)
	if c.opts.Credentials != "" {
		cmd.Args = append(cmd.Args, "--ca", c.credential(credentials.CAFile), "--token-file", c.credential(credentials.AdminTokenFile))
	}
	if out, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w: %s", args[0], err, strings.TrimSpace(string(out)))
	}
	return nil
}
