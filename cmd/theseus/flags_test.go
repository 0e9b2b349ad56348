package main

import (
	"cmp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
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

var everyCommand = sync.OnceValue(func() []*cobra.Command {
	readAsTyped(root)
	all := []*cobra.Command{root}
	for i := 0; i < len(all); i++ {
		all = append(all, all[i].Commands()...)
	}
	return slices.DeleteFunc(all, func(cmd *cobra.Command) bool { return !cmd.Runnable() })
})

func commandAt(path string) *cobra.Command {
	return everyCommand()[slices.IndexFunc(everyCommand(), func(cmd *cobra.Command) bool { return cmd.CommandPath() == "theseus "+path })]
}

func TestNoVariableStandsInForMissingOperands(t *testing.T) {
	for path, flag := range map[string][2]string{"delete": {"prefix", "world/"}, "restart": {"all", "true"}, "revoke": {"forget-after", "1h"}, "log retain NAME": {"ttl", "1s"}} {
		verb, named := strings.CutSuffix(path, " NAME")
		cmd, args := commandAt(verb), []string(nil)
		if t.Setenv(variableOf(flag[0]), flag[1]); named {
			args = []string{"chat"}
		}
		if err := cmd.ValidateArgs(args); err == nil || !strings.Contains(err.Error(), "can't stand in") {
			t.Errorf("a bare %s: %v", path, err)
		}
		f := cmd.Flags().Lookup(flag[0])
		f.Changed = false
		delete(f.Annotations, fromVariable)
	}
}

// Cobra's check of the operands is the first that a command makes.
func TestEveryVariableIsReadBeforeAnyCheck(t *testing.T) {
	for _, cmd := range everyCommand() {
		cmd.Flags().VisitAll(func(f *pflag.Flag) {
			if f.Name == "version" {
				return
			}
			key := variableOf(f.Name)
			t.Setenv(key, "1")
			if err := cmd.ValidateArgs(nil); !f.Changed && (err == nil || !strings.Contains(err.Error(), key)) {
				t.Errorf("%s was checked without %s: %v", cmd.CommandPath(), key, err)
			}
			t.Setenv(key, "")
			f.Changed = false
			delete(f.Annotations, fromVariable)
		})
	}
}

func TestARehearsalRunsNoCommandThatLacksADryRun(t *testing.T) {
	refused := func(path string) bool { return refuseRehearsal(commandAt(path)) != nil }
	for value, rehearses := range map[string]bool{"true": true, "yes": true, "false": false, "": false} {
		t.Setenv("THESEUS_DRY_RUN", value)
		if refused("log delete") != rehearses || refused("put") != rehearses || refused("delete") || slices.ContainsFunc(harmless, refused) {
			t.Errorf("with THESEUS_DRY_RUN=%s, the wrong commands are refused", value)
		}
	}
}

func TestATypedTokenOrFileBeatsTheOthersVariable(t *testing.T) {
	t.Setenv("THESEUS_TOKEN", "admin")
	t.Setenv("THESEUS_TOKEN_FILE", "admin.token")
	for typed, want := range map[string][2]string{
		"--token-file=reader.token": {"", "reader.token"},
		"--token=reader":            {"reader", ""},
		"--token=":                  {"", ""},
		"--ca=ca.pem":               {"admin", "admin.token"},
	} {
		verb, l := &cobra.Command{}, new(login)
		l.register(verb.Flags())
		if err := cmp.Or(verb.ParseFlags([]string{typed}), completeFlags(verb, nil)); err != nil || [2]string{l.token, l.tokenFile} != want {
			t.Errorf("%s gave the token %q and the file %q: %v", typed, l.token, l.tokenFile, err)
		}
	}
}
