package controller

import (
	"context"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/client"
)

func script(t *testing.T, name, text string) string {
	path := filepath.Join(t.TempDir(), name)
	if err := os.WriteFile(path, []byte("#!/bin/sh\n"+text+"\n"), 0o700); err != nil {
		t.Fatal(err)
	}
	return path
}

func TestOnlyAHooksYesMeansDestroyed(t *testing.T) {
	const machine = `i-1 $(echo) "x"`
	for text, want := range map[string]bool{
		`[ "$1" = destroyed ] && [ "$2" = '` + machine + `' ] && echo yes`: true,
		`printf 'yes\r\n'`:       true,
		"echo no":                false,
		"true":                   false,
		"echo yes; exit 1":       false,
		"echo yes >&2":           false,
		"echo yes; echo perhaps": false,
		"yes | head -c 100000":   false,
	} {
		if got, err := Hook(script(t, "hook", text)).Destroyed(t.Context(), machine); got != want || (err == nil) != (want || text == "echo no") {
			t.Errorf("%s: %v, %v", text, got, err)
		}
	}
	ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
	defer cancel()
	if got, err := Hook(script(t, "hook", "echo yes; sleep 600")).Destroyed(ctx, machine); got || err == nil {
		t.Errorf("a hook that hangs: %v, %v", got, err)
	}
}

// The aws program is a stand-in that prints what the test has put in its environment.
func TestTheHookForEC2(t *testing.T) {
	aws := script(t, "aws", `case "$*" in
*vpc-id,Values=vpc-1\ *private-ip-address,Values=10.0.0.1\ *state-name,Values=running,shutting-down,stopping\ *) answer=$FOUND ;;
*vpc-id*) answer= ;;
*private-ip-address*) answer='i-of-another-vpc\tvol-3\n' ;;
*describe-instances*instance-id,Values=i-1\ *) answer=$STATE ;;
*describe-volumes*volume-id,Values=vol-1,vol-2\ *) answer=$VOLUMES ;;
*list-volumes-in-recycle-bin*--next-token=more\ *) answer=$BINNED_TOO ;;
*list-volumes-in-recycle-bin*) answer=$BINNED ;;
*) answer= ;;
esac
[ "$answer" != fails ] && printf %b "$answer"`)
	t.Setenv("PATH", filepath.Dir(aws)+":/usr/bin:/bin")
	hook := Hook("../../../deploy/hooks/ec2.sh")
	t.Setenv("VPC_IDS", "")
	if got, err := hook.Locate(t.Context(), client.Member{Address: "10.0.0.1:7400"}); got != "" || err == nil {
		t.Errorf("without a VPC: %q, %v", got, err)
	}
	t.Setenv("VPC_IDS", "vpc-1")
	t.Setenv("BINNED", `-\n`)
	for found, want := range map[string]string{`i-1\tvol-1,vol-2\n`: "i-1 vol-1,vol-2", "": "", "fails": "", `i-1\tvol-1\ni-2\tvol-2\n`: ""} {
		t.Setenv("FOUND", found)
		if got, err := hook.Locate(t.Context(), client.Member{Address: "10.0.0.1:7400"}); got != want || (err == nil) != (want != "" || found == "") {
			t.Errorf("with %q: %q, %v", found, got, err)
		}
	}
	for _, c := range []struct {
		state, volumes string
		want           bool
	}{
		{"terminated", "", true}, {"terminated", "vol-2", false}, {"terminated", "fails", false},
		{"running", "", false}, {"stopped", "", false}, {"shutting-down", "", false}, {"", "", false}, {"fails", "", false},
	} {
		t.Setenv("STATE", c.state)
		t.Setenv("VOLUMES", c.volumes)
		if got, err := hook.Destroyed(t.Context(), "i-1 vol-1,vol-2"); got != c.want {
			t.Errorf("%+v: %v, %v", c, got, err)
		}
	}
	t.Setenv("STATE", "terminated")
	t.Setenv("VOLUMES", "")
	for pages, want := range map[[2]string]bool{
		{`-\tvol-9\tvol-2\n`}: false, {"fails"}: false, {""}: false, {`-\tvol-11\tvol-22\n`}: true,
		{`more\tvol-9\n`, `-\tvol-2\n`}: false, {`more\n`, `-\tvol-1\n`}: false, {`more\n`, "fails"}: false, {`more\n`, `more\n`}: false,
		{`more\tvol-9\n`, `-\tvol-8\n`}: true,
	} {
		t.Setenv("BINNED", pages[0])
		t.Setenv("BINNED_TOO", pages[1])
		if got, err := hook.Destroyed(t.Context(), "i-1 vol-1,vol-2"); got != want {
			t.Errorf("with %q in the Recycle Bin: %v, %v", pages, got, err)
		}
	}
	if got, err := hook.Locate(t.Context(), client.Member{Address: "a1.example.com:7400"}); got != "" || err == nil {
		t.Errorf("at a public name: %q, %v", got, err)
	}
}
