package main

import (
	"strings"
	"testing"
	"time"

	"github.com/spf13/cobra"
)

func TestAPaddedNumberIsDecimal(t *testing.T) {
	for typed, want := range map[string]int64{"010": 10, "0089": 89, "-010": -10, "0": 0, "000": 0, "1001": 1001} {
		parent, verb := &cobra.Command{}, &cobra.Command{}
		parent.AddCommand(verb)
		keep := verb.Flags().Int64("keep", -1, "")
		readAsTyped(parent)
		if err := verb.ParseFlags([]string{"--keep", typed}); err != nil || *keep != want {
			t.Errorf("--keep %s gave %d and %v, not %d", typed, *keep, err, want)
		}
	}
}

func TestAWrongDurationIsToldTheUnits(t *testing.T) {
	verb := &cobra.Command{}
	ttl := verb.Flags().Duration("ttl", 0, "")
	readAsTyped(verb)
	for _, typed := range []string{"90d", "60", "1,5s"} {
		if err := verb.ParseFlags([]string{"--ttl", typed}); err == nil || !strings.Contains(err.Error(), "ms, s, m or h") {
			t.Errorf("--ttl %s gave %v", typed, err)
		}
	}
	if err := verb.ParseFlags([]string{"--ttl", "1h30m"}); err != nil || *ttl != 90*time.Minute {
		t.Errorf("--ttl 1h30m gave %v and %v", *ttl, err)
	}
	if help := verb.Flags().FlagUsages(); strings.Contains(help, "default") {
		t.Errorf("the help shows a default of zero: %s", help)
	}
}

func TestAnEmptyListOfSpacesIsNotAll(t *testing.T) {
	for flag, refused := range map[string]bool{"space": true, "spaces": true, "join": false} {
		for _, typed := range []string{"", " ,\r"} {
			verb := &cobra.Command{}
			verb.Flags().StringSlice(flag, nil, "")
			readAsTyped(verb)
			if err := verb.ParseFlags([]string{"--" + flag, typed}); (err != nil) != refused {
				t.Errorf("--%s %q: %v", flag, typed, err)
			}
		}
	}
}
