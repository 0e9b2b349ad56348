package main

import (
	"context"
	"strings"
	"testing"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/ops/backup"
)

func TestARestoresStatusGoesByWhatItMayHaveApplied(t *testing.T) {
	for cause, untouched := range map[error]int{
		client.ErrUnavailable: exitUnavailable, client.ErrFull: exitUnavailable, client.ErrDenied: exitRefused,
		client.ErrNoSuchSpace: 1, backup.ErrLowerVersions: 1, context.Canceled: 1,
	} {
		end := func(out backup.Outcome) error { return withAdvice(unfinishedRestore(out, backup.Refuse, cause)) }
		if code := exitCode(end(backup.Outcome{Kept: 1})); code != untouched {
			t.Errorf("%q before any change gives %d", cause, code)
		}
		for _, out := range []backup.Outcome{{Written: 1}, {Doubtful: []string{"x"}}, {Created: []string{"paris"}}} {
			if err := end(out); exitCode(err) != exitUnknown || strings.Contains(err.Error(), "Nothing") {
				t.Errorf("after %+v, the status is %d: %v", out, exitCode(err), err)
			}
		}
	}
}

func TestOnlyKeepSucceedsWithoutAPlace(t *testing.T) {
	for _, existing := range []backup.Existing{backup.Refuse, backup.Keep, backup.Overwrite} {
		if err := leftPlaces(backup.Outcome{LeftOutOf: []string{"{room}"}}, existing); (err == nil) != (existing == backup.Keep) {
			t.Errorf("%s: %v", existing, err)
		}
	}
}
