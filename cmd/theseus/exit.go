package main

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"
)

// Exit statuses that scripts can tell apart.
const (
	exitNotFound    = 2
	exitUnavailable = 3
	exitUnknown     = 4 // it failed, but has or may have changed something
	exitRefused     = 5
	exitKeepDisk    = 6
	exitCondition   = 7
	exitNoMajority  = 8
	exitRestart     = 75 // EX_TEMPFAIL; not 0, which means that the disk can be wiped
)

// errReported ends a command that has already said why.
var errReported = errors.New("reported")

// exitError gives an error an exit status other than 1.
type exitError struct {
	error
	code int
}

func (e exitError) Unwrap() error { return e.error }

func exitCode(err error) int {
	if e, ok := errors.AsType[exitError](err); ok {
		return e.code
	}
	return 1
}

// afterChange is for any failure that comes once something may have been changed. It drops the
// error's kind, whose status and advice would say that nothing was.
func afterChange(err error) error { return exitError{errors.New(err.Error()), exitUnknown} }

// readOnly commands change nothing. It is safe to leave one out.
var readOnly = []string{"backup verify", "check", "credentials check", "credentials token", "get", "help", "inspect", "list", "space list", "status", "version", "watch"}

// conclude returns the error with which a command ends, given its own and that of its output. Commands print after they act.
func conclude(cmd *cobra.Command, err, unprinted error) error {
	if unprinted == nil || err != nil && (exitCode(err) != 1 || !errors.Is(err, unprinted)) {
		return err
	}
	if slices.Contains(readOnly, strings.TrimPrefix(cmd.CommandPath(), root.Name()+" ")) {
		return unprinted
	}
	return afterChange(fmt.Errorf("%w\nThe command has taken effect, and only its output is lost", unprinted))
}
