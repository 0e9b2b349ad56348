package main

import (
	"testing"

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
