package main

import (
	"encoding/hex"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/pflag"

	"github.com/theseus-mem/theseus/client"
)

// writeFlags holds the flags that give a write a condition or a time to live.
type writeFlags struct {
	flags             *pflag.FlagSet
	version           string
	ttl               time.Duration
	ifAbsent, keepTTL bool
}

func (w *writeFlags) registerVersion(f *pflag.FlagSet) {
	w.flags = f
	f.StringVar(&w.version, "if-version", "", "only if the object still has this version, as --json prints it")
}

func (w *writeFlags) registerTTL(f *pflag.FlagSet) {
	w.flags = f
	f.DurationVar(&w.ttl, "ttl", 0, "delete the object after this long, such as 30s")
}

// options goes by which flags were given, so that an empty shell variable is an error and not a plain write.
func (w *writeFlags) options() (opts []client.WriteOption, err error) {
	if w.flags.Changed("if-version") {
		version, err := hex.DecodeString(w.version)
		if err != nil || len(version) == 0 {
			return nil, fmt.Errorf("%.80q is not a version; 'theseus get --json' prints an object's", w.version)
		}
		opts = append(opts, client.IfVersion(version))
	}
	if w.ifAbsent {
		opts = append(opts, client.IfAbsent())
	}
	if w.flags.Changed("ttl") {
		opts = append(opts, client.TTL(w.ttl))
	}
	if w.keepTTL {
		opts = append(opts, client.KeepTTL())
	}
	return opts, nil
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
