//go:build !production

package main

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/theseus-mem/theseus/internal/lab/history"
)

// checkUnreadable is the exit status that tells bad input from a violation.
const checkUnreadable = 2

func init() {
	var opts history.Options
	cmd := &cobra.Command{
		Use:   "check HISTORY...",
		Short: "Check that recorded operations were atomic",
		Long: `Check that recorded operations were atomic, and that watches kept their promises.

The files are checked together, as one run. Each is a history saved by
'theseus bench', or JSON lines from a program of your own; - is standard input:

  {"client":1,"object":"door","op":"put","value":"a","start":100,"end":180,"outcome":"ok"}
  {"client":2,"object":"door","op":"get","value":"a","start":190,"end":240,"outcome":"ok"}

Times are in nanoseconds. Every put to an object must write a different value.
The outcome is ok, not_found, unavailable (not applied) or unknown (may be
applied at any later time). docs/histories.md has the rest.

The exit status is 0 if all is well, 1 for a violation, and 2 for bad input.`,
		Args: cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, paths []string) error {
			h, err := loadHistories(cmd.InOrStdin(), paths)
			if err != nil {
				return exitError{err, checkUnreadable}
			}
			return printVerdict(cmd.OutOrStdout(), history.Check(h, opts))
		},
	}
	cmd.Flags().BoolVar(&opts.UnknownStart, "unknown-start", false, "let each object begin with a value left by an earlier run")
	cmd.Flags().BoolVar(&opts.CallOrder, "call-order", false, "require each client's calls on an object to take effect in the order of their starts")
	cmd.Flags().DurationVar(&opts.WatchLag, "watch-lag", time.Second, "how far behind a healthy watch may be when it ends")
	root.AddCommand(cmd)
}

func loadHistories(stdin io.Reader, paths []string) (history.History, error) {
	parts := make([]history.History, len(paths))
	for i, path := range paths {
		var err error
		if path == "-" {
			parts[i], err = history.Read(stdin)
		} else {
			parts[i], err = history.Load(path)
		}
		if err != nil {
			return history.History{}, err
		}
	}
	h := history.Merge(parts...)
	if len(h.Ops) == 0 {
		return h, errors.New("there are no operations to check")
	}
	return h, nil
}

func printVerdict(out io.Writer, result history.Result) error {
	if slices.ContainsFunc(result.Violations, func(v history.Violation) bool { return v.Problem == history.Malformed }) {
		return exitError{result.Err(), checkUnreadable}
	}
	if !result.OK() {
		return result.Err()
	}
	fmt.Fprintf(out, "atomic: %d operations on %d objects\n", result.Ops, result.Objects)
	if result.Partial > 0 {
		fmt.Fprintf(out, "%d of them were deleted and also watched or timed by several clocks, where a subtle violation can be missed\n", result.Partial)
	}
	return nil
}
