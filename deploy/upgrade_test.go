package deploy

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

func TestAnUpgradeDoesNotBeginWhileACopyIsMissing(t *testing.T) {
	for answer, goesOn := range map[string]bool{"true": true, "false": false} {
		dir := t.TempDir()
		for tool, script := range map[string]string{
			"kubectl": `case "$3 $6" in "get "*) echo pod/a-0 ;; "exec sh") shift 5; exec "$@" ;; *) echo "did $3" ;; esac`,
			"wget":    `case "$*" in *" https://127.0.0.1:7480/readyz?whole=now") ` + answer + ` ;; *) false ;; esac`,
			"helm":    `echo "did $1"`,
		} {
			if err := os.WriteFile(filepath.Join(dir, tool), []byte("#!/bin/sh\n"+script+"\n"), 0o755); err != nil {
				t.Fatal(err)
			}
		}
		cmd := exec.Command("bash", "helm/upgrade.sh", "default", "a")
		cmd.Env = []string{"PATH=" + dir + ":" + os.Getenv("PATH")}
		out, err := cmd.CombinedOutput()
		if (err == nil) != goesOn || strings.Contains(string(out), "did ") != goesOn {
			t.Errorf("with whole %s: %v\n%s", answer, err, out)
		}
	}
}
