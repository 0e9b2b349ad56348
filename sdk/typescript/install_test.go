package typescript_test

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"testing"

	"github.com/theseus-mem/theseus/internal/lab/testutil"
)

// TestInstalling installs the client as the README says, from a checkout in which nothing has been built.
func TestInstalling(t *testing.T) {
	testutil.Program(t, "git")
	prepare(t) // which fills npm's cache
	in := func(t *testing.T, dir string, command ...string) {
		t.Helper()
		cmd := exec.Command(command[0], command[1:]...)
		cmd.Dir, cmd.Env = dir, append(os.Environ(), "npm_config_prefer_offline=true", "npm_config_audit=false", "npm_config_update_notifier=false")
		if out, err := cmd.CombinedOutput(); err != nil {
			t.Fatalf("%v: %v\n%s", command, err, out)
		}
	}
	for way, spec := range map[string]func(checkout string) string{
		"folder": func(checkout string) string { return checkout + "/sdk/typescript" },
		"git":    func(checkout string) string { return "git+file://" + checkout },
	} {
		t.Run(way, func(t *testing.T) {
			checkout, project := t.TempDir(), t.TempDir()
			sdk := filepath.Join(checkout, "sdk", "typescript")
			in(t, ".", "mkdir", "-p", sdk)
			in(t, ".", "cp", "../../package.json", checkout)
			in(t, ".", "cp", "-R", "src", "package.json", "package-lock.json", "prepare.js", "tsconfig.json", ".gitignore", ".npmignore", ".npmrc", sdk)
			in(t, checkout, "git", "init", "-q")
			in(t, checkout, "git", "add", ".")
			in(t, checkout, "git", "-c", "user.name=test", "-c", "user.email=test@example.com", "-c", "commit.gpgsign=false", "commit", "-qm", "A checkout")

			in(t, project, "npm", "init", "--yes")
			in(t, project, "npm", "install", spec(checkout))
			in(t, project, "node", "--input-type=module", "-e", `import { connect } from "@theseus-mem/client"; process.exit(connect ? 0 : 1);`)
		})
	}
}

// npm looks for a package at the root of a git repository, so some of the client's is repeated there.
func TestTheRootPackageMatchesTheClients(t *testing.T) {
	var root, client struct {
		Name, Version         string
		Engines, Dependencies map[string]string
	}
	if json.Unmarshal(read(t, "../../package.json"), &root) != nil || json.Unmarshal(read(t, "package.json"), &client) != nil || !reflect.DeepEqual(root, client) {
		t.Errorf("the root's package.json has %v, and the client's %v", root, client)
	}
}
