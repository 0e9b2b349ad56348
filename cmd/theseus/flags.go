package main

import (
	"errors"
	"fmt"
	"os"
	"regexp"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// list is a flag's list of addresses, hosts or ids. Commas, spaces and line ends all separate
// its items, and a slash at the end of one is dropped. pflag alone would keep the spaces, and only the first line.
type list struct {
	pflag.Value
	narrows bool // without it the command applies to everything, so an unset variable must not pass for that
}

func (l list) Set(text string) error {
	items := strings.Fields(strings.ReplaceAll(text, ",", " "))
	if l.narrows && len(items) == 0 {
		return errors.New("no space is named; the default space is called default")
	}
	for i := range items {
		items[i] = strings.TrimSuffix(items[i], "/")
	}
	return l.Value.Set(strings.Join(items, ","))
}

// decimal is a flag's whole number. pflag alone would take 010 for octal.
type decimal struct{ pflag.Value }

var zeroPadded = regexp.MustCompile(`^([+-]?)0+(\d)`)

func (d decimal) Set(text string) error {
	return d.Value.Set(zeroPadded.ReplaceAllString(text, "$1$2"))
}

// duration is a flag's length of time. pflag alone wouldn't say which units there are.
type duration struct{ pflag.Value }

func (d duration) Set(text string) error {
	if d.Value.Set(text) != nil {
		return errors.New("give a number with the unit ms, s, m or h, as in 1.5s, or 2160h for 90 days")
	}
	return nil
}

// readAsTyped gives the types above to the flags of cmd and below, and has them completed before any check.
// Cobra checks a command's operands before its first hook runs, and some of those checks depend on flags.
func readAsTyped(cmd *cobra.Command) {
	if cmd.Args != nil {
		cmd.Args = cobra.MatchAll(completeFlags, cmd.Args)
	} else if cmd.Runnable() {
		cmd.Args = completeFlags
	}
	cmd.Flags().VisitAll(func(f *pflag.Flag) {
		switch f.Value.Type() {
		case "int", "int32", "int64", "uint", "uint32", "uint64":
			f.Value = decimal{f.Value}
		case "duration":
			f.Value = duration{f.Value}
			if f.DefValue == "0s" {
				f.DefValue = "0" // or the help would show it
			}
		case "stringSlice":
			f.Value = list{f.Value, f.Name == "space" || f.Name == "spaces"}
			f.DefValue = strings.TrimPrefix(f.DefValue, "[]") // or the help would show it
		}
	})
	for _, verb := range cmd.Commands() {
		readAsTyped(verb)
	}
}

// rivalFlags say one thing in two ways. Whichever is typed beats the other's variable.
var rivalFlags = map[string]string{"token": "token-file", "token-file": "token"}

// completeFlags fills each flag that the command line left out from the environment, and checks the line endings.
func completeFlags(cmd *cobra.Command, _ []string) error {
	flags, typed := cmd.Flags(), map[string]bool{"version": true} // THESEUS_VERSION is often an image's tag
	flags.VisitAll(func(f *pflag.Flag) {
		if f.Changed {
			typed[f.Name], typed[rivalFlags[f.Name]] = true, true
		}
	})
	errs := []error{refuseRehearsal(cmd)}
	flags.VisitAll(func(f *pflag.Flag) {
		if !typed[f.Name] {
			errs = append(errs, fromEnvironment(flags, f))
		}
		errs = append(errs, checkLineEnding(f))
	})
	return errors.Join(errs...)
}

func variableOf(flag string) string {
	return "THESEUS_" + strings.ToUpper(strings.ReplaceAll(flag, "-", "_"))
}

func fromEnvironment(flags *pflag.FlagSet, f *pflag.Flag) error {
	key := variableOf(f.Name)
	value := os.Getenv(key)
	if value == "" {
		return nil
	}
	if err := flags.Set(f.Name, value); err != nil {
		return fmt.Errorf("%s in the environment: %w", key, err)
	}
	return flags.SetAnnotation(f.Name, fromVariable, nil)
}

const fromVariable = "from a variable"

// mustBeTyped is for a flag that changes what a command is. A command that has no operands, as after an empty
// shell variable, or that only prints, must not become a wide change because of what is in the environment.
func mustBeTyped(cmd *cobra.Command, flag string) error {
	if _, untyped := cmd.Flags().Lookup(flag).Annotations[fromVariable]; untyped {
		return fmt.Errorf("%s can't stand in for --%s here: type that if you mean it, or unset the variable; nothing was done", variableOf(flag), flag)
	}
	return nil
}

// readAnyLineEnding lists the flags that drop a carriage return, or have a check of their own.
var readAnyLineEnding = []string{"addr", "region", "token", "zone"}

// checkLineEnding refuses a value that ends in a carriage return, unless a file or folder really has that name.
// To drop it instead could start a server in another data folder than the one that it has been using.
func checkLineEnding(f *pflag.Flag) error {
	value := f.Value.String()
	if !strings.HasSuffix(value, "\r") || slices.Contains(readAnyLineEnding, f.Name) {
		return nil
	}
	if _, err := os.Stat(value); err == nil {
		return nil
	}
	return fmt.Errorf("--%s %q ends in a carriage return, as from a file with Windows line endings", f.Name, value)
}
