package main

import (
	"encoding/hex"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/theseus-mem/theseus/client"
)

// writeFlags holds the flags that give a write a condition or a time to live.
type writeFlags struct {
	opts              []client.WriteOption // what the rest ask for, once the command runs
	version           string
	ttl               time.Duration
	min, max          int64
	ifAbsent, keepTTL bool
}

func (w *writeFlags) registerVersion(cmd *cobra.Command) {
	cmd.PreRunE = w.parse
	cmd.Flags().StringVar(&w.version, "if-version", "", "only if the object still has this version, as --json prints it")
}

func (w *writeFlags) registerTTL(cmd *cobra.Command) {
	cmd.PreRunE = w.parse
	cmd.Flags().DurationVar(&w.ttl, "ttl", 0, "delete the object after this long, such as 30s")
}

// parse goes by which flags were given, so that an empty shell variable is an error and not a plain write.
func (w *writeFlags) parse(cmd *cobra.Command, _ []string) error {
	if cmd.Flags().Changed("if-version") {
		version, err := hex.DecodeString(w.version)
		if err != nil || len(version) == 0 {
			return fmt.Errorf("%.80q is not a version; 'theseus get --json' prints an object's", w.version)
		}
		w.opts = append(w.opts, client.IfVersion(version))
	}
	if w.ifAbsent {
		w.opts = append(w.opts, client.IfAbsent())
	}
	if cmd.Flags().Changed("ttl") {
		w.opts = append(w.opts, client.TTL(w.ttl))
	}
	if cmd.Flags().Changed("min") {
		w.opts = append(w.opts, client.Min(w.min))
	}
	if cmd.Flags().Changed("max") {
		w.opts = append(w.opts, client.Max(w.max))
	}
	if w.keepTTL {
		w.opts = append(w.opts, client.KeepTTL())
	}
	return nil
}

// reportFailure prints the object that stood in a conditional write's way, and returns err.
func (r *remote) reportFailure(name string, err error) error {
	failed, ok := errors.AsType[*client.ConditionError](err)
	if !ok {
		return err
	}
	current := describe(name, failed.Current, !failed.Found)
	return errors.Join(err, r.report(current, "%s%s", failed.Current.Value, lineEnd(failed.Current.Value)))
}
