package planted

import (
	"strings"
	"testing"
)

// digestBugs show only to a client that steers sums, or after an upgrade. The simulator's scenes must catch them.
var digestBugs = []bug{
	{"the digest key is the cluster's id", "node/bootstrap.go",
		"	return c, nil", "	c.DigestKey = [2]uint64{c.ID}\n	return c, nil"},
	{"a cluster from an older build has no digest key", "node/digestkey.go",
		"n.shards.config.DigestKey = n.secret", ""},
	{"servers keep their own digest keys", "node/digestkey.go",
		"key.Less(config.DigestKey)", "false"},
}

func TestDigestBugsAreCaught(t *testing.T) {
	for _, b := range digestBugs {
		t.Run(b.name, func(t *testing.T) {
			if testing.Short() || !*full {
				b.apply(t)
				return
			}
			t.Parallel()
			out, _ := command("go", "test", "-vet=off", b.overlay(t), "..", "-failfast", "-run", "SteeredDigests|AgreeOnADigestKey").CombinedOutput()
			if !strings.Contains(string(out), "--- FAIL") {
				t.Fatalf("not caught: %.2000s", out)
			}
		})
	}
}
