//go:build !linux

package cluster

import (
	"errors"
	"os"
	"syscall"
)

// Only Linux can tie a child's life to its parent's. Elsewhere, Close must run.
func childAttributes() *syscall.SysProcAttr { return &syscall.SysProcAttr{Setpgid: true} }

func countSystemCalls(int) (*os.File, error) { return nil, errors.ErrUnsupported }
