package conformance

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/theseus-mem/theseus/internal/lab/cluster"
	"github.com/theseus-mem/theseus/internal/lab/cluster/clustertest"
)

func TestCancellingAMergedWriteFailsNoOtherInTypeScript(t *testing.T) {
	c := clustertest.Start(t, cluster.Options{Shards: 16, Cores: 2, RTT: cluster.ThreeRegions})
	l := languages[1]
	l.prepare(t)
	script := filepath.Join(filepath.Dir(l.command[1]), "cancel.mjs")
	check(t, os.WriteFile(script, []byte(cancelMergedScript), 0o600))
	out := must(exec.CommandContext(t.Context(), "node", script, l.target("http", c.Servers()...)).Output())(t)
	if string(out) != "0\n" {
		t.Errorf("with no fault, this many of 50 adds that nobody cancelled failed: %s", out)
	}
}

const cancelMergedScript = `
import { connect } from "./dist/index.js";
const db = await connect(process.argv[2], { region: "c" });
const cancel = new AbortController();
const first = db.add("score", 1);
const others = Promise.allSettled(Array.from({ length: 50 }, () => db.add("score", 1)));
db.add("score", 1, { signal: cancel.signal }).catch(() => {});
await first; // the rest now go out as one request
setTimeout(() => cancel.abort(), 20);
console.log(String((await others).filter((r) => r.status === "rejected").length));
process.exit(0);
`
