package conformance

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/theseus-mem/theseus/internal/lab/cluster"
	"github.com/theseus-mem/theseus/internal/lab/cluster/clustertest"
)

// TestARefusedBurstLeavesItsNameUsableInTypeScript makes a burst of adds that the servers refuse. Afterwards the name must still be usable.
func TestARefusedBurstLeavesItsNameUsableInTypeScript(t *testing.T) {
	c := clustertest.Start(t, cluster.Options{Shards: 16, Cores: 2})
	l := languages[1]
	l.prepare(t)
	script := filepath.Join(filepath.Dir(l.command[1]), "wedge.mjs")
	check(t, os.WriteFile(script, []byte(refusedBurstScript), 0o600))
	out, err := exec.CommandContext(t.Context(), "node", script, l.target("http", c.Servers()...)).CombinedOutput()
	if t.Logf("\n%s", out); err != nil {
		t.Error("the client can no longer use the name")
	}
}

const refusedBurstScript = `
import { setTimeout as sleep } from "node:timers/promises";
import { connect } from "./dist/index.js";
const db = await connect(process.argv[2]);
await db.put("total", "n/a"); // so adds are refused. Any refusal will do: full, denied, or unavailable in an overload
const ends = {};
await Promise.all(Array.from({ length: 150000 }, () => db.add("total", 1, { timeoutMs: 15000 }).catch((e) => (ends[e.name] = (ends[e.name] ?? 0) + 1))));
console.log("the burst ended with", ends);

let stuck = false;
const attempt = (what, call) => call.then(() => console.log(what, "succeeded"), (e) => ((stuck = true), console.log(what, "failed:", e.message)));
for (let round = 0; round < 2; round++, await sleep(2000)) {
  await attempt("a put of another name", db.put("other", "1"));
  await attempt("a put of that name", db.put("total", "0", { timeoutMs: 3000 }));
  await attempt("a get of that name", db.get("total", { timeoutMs: 3000 }));
}
process.exit(stuck ? 1 : 0);
`
