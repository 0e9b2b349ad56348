package deploy

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

// upgrade runs the script against stand-ins for its tools. They say whether the cluster is whole, and what volumes its pods have.
func upgrade(t *testing.T, whole, volumes string, args ...string) (string, error) {
	dir := t.TempDir()
	for tool, script := range map[string]string{
		"kubectl": `case "$3 $4 $6" in "get pods "*) echo pod/a-0; echo pod/a-1 ;; "get "*) echo ` + volumes + ` ;; "exec "*" sh") shift 5; exec "$@" ;; *) echo "did $3"; touch "$0.$3" ;; esac`,
		"wget":    `case "$*" in *" https://127.0.0.1:7480/readyz?whole=now") ` + whole + ` ;; *) false ;; esac`,
		"sleep":   "",
		"helm":    `echo "did $1"`,
	} {
		if err := os.WriteFile(filepath.Join(dir, tool), []byte("#!/bin/sh\n"+script+"\n"), 0o755); err != nil {
			t.Fatal(err)
		}
	}
	cmd := exec.Command("bash", append([]string{"helm/upgrade.sh"}, args...)...)
	cmd.Env = []string{"PATH=" + dir + ":" + os.Getenv("PATH")}
	out, err := cmd.CombinedOutput()
	return string(out), err
}

func TestAnUpgradeDoesNotBeginWhileACopyIsMissing(t *testing.T) {
	for answer, goesOn := range map[string]bool{"true": true, "false": false} {
		out, err := upgrade(t, answer, "data", "default", "a")
		if (err == nil) != goesOn || strings.Contains(out, "did ") != goesOn || strings.Contains(out, "did delete") {
			t.Errorf("with whole %s: %v\n%s", answer, err, out)
		}
	}
}

func TestAnUpgradeStopsIfACopyGoesMissing(t *testing.T) {
	out, err := upgrade(t, `[ ! -e "$(dirname "$0")/kubectl.rollout" ]`, "data", "default", "a")
	if err == nil || !strings.Contains(out, "did patch\ndid upgrade\ndid patch\ndid rollout\n") || strings.Count(out, "did patch") != 2 {
		t.Errorf("%v\n%s", err, out)
	}
}

func TestPodsAreRestartedTogetherOnlyIfTheyKeepTheirDisks(t *testing.T) {
	const steps = "did annotate\ndid exec\ndid exec\ndid upgrade\ndid patch\ndid delete\ndid rollout\ndid annotate\n"
	if out, err := upgrade(t, "false", "data", "--together", "default", "a"); err != nil || out != steps {
		t.Errorf("with volumes: %v\n%s", err, out)
	}
	if out, err := upgrade(t, "true", "", "--together", "default", "a"); err == nil || strings.Contains(out, "did ") {
		t.Errorf("without volumes: %v\n%s", err, out)
	}
}
