package faults

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/theseus-mem/theseus/internal/lab/cluster/clustertest"
	"github.com/theseus-mem/theseus/internal/lab/testutil"
)

// A firewall forgets the servers' open connections, while each server stands still now and then.
func TestServersWithHiccupsGiveUpDeadLinks(t *testing.T) {
	if !*full {
		t.Skip("needs -full")
	}
	if out, healed := behindFirewall(t, "forgotten-connections.sh"); !healed {
		t.Errorf("the cluster stayed down:\n%s", out)
	}
}

// A firewall rejects all traffic for 12 s, after the server that the others joined through has been replaced.
func TestServersMeetAgainAfterAFirewallRejectedThem(t *testing.T) {
	if !*full {
		t.Skip("needs -full")
	}
	if out, healed := behindFirewall(t, "rejecting-firewall.sh"); !healed {
		t.Errorf("the cluster stayed split:\n%s", out)
	}
}

// behindFirewall runs a script of testdata with a network and process ids of its own, so all that it starts ends with it.
func behindFirewall(t *testing.T, name string) (out []byte, healed bool) {
	for _, program := range []string{"unshare", "ip", "ss", "nft", "curl"} {
		testutil.Program(t, program)
	}
	script, err := filepath.Abs(filepath.Join("testdata", name))
	must(t, err)
	cmd := exec.CommandContext(t.Context(), "unshare", "--map-root-user", "--net", "--pid", "--fork", "--kill-child", "bash", script)
	cmd.Dir = t.TempDir()
	cmd.Env = append(os.Environ(), "THESEUS="+clustertest.Binary(t), "RUNTIME_DIRECTORY="+cmd.Dir)
	out, err = cmd.CombinedOutput()
	const stayedDown = 3
	if err != nil && cmd.ProcessState.ExitCode() != stayedDown {
		t.Fatalf("%s: %v\n%s", name, err, out)
	}
	return out, err == nil
}
