package typescript_test

import (
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/theseus-mem/theseus/internal/lab/testutil"
)

// behindBalancer connects through one name, whose first few connections are dealt a frozen server.
const behindBalancer = `
import { once } from "node:events";
import net from "node:net";
import { connect } from "./dist/index.js";
import { fakeServer } from "./test/fake.js";

let [frozen, timeoutMs] = process.argv.slice(1).map(Number);
const healthy = new URL((await fakeServer({ after() {} })).url);
const balancer = net.createServer((near) => {
  near.on("error", () => {});
  if (frozen-- <= 0) near.pipe(net.connect(healthy.port, healthy.hostname).on("error", () => {})).pipe(near);
});
await once(balancer.listen(0, "127.0.0.1"), "listening");
const connecting = connect("ws://127.0.0.1:" + balancer.address().port, { route: () => null, timeoutMs });
console.log(await connecting.then(() => "connected", (error) => "failed: " + error));
process.exit();
`

// buildApart compiles the client and copies the fake server into a folder of their own, since other jobs rebuild dist meanwhile.
func buildApart(t *testing.T) string {
	testutil.Program(t, "node")
	if _, err := os.Stat("node_modules/.bin/tsc"); err != nil {
		prepare(t)
	}
	dir := t.TempDir()
	const script = `mkdir "$0/test" && cp test/fake.js "$0/test" && cp package.json "$0" && ln -s "$PWD/node_modules" "$0" && node_modules/.bin/tsc --outDir "$0/dist"`
	if err := run("sh", "-c", script, dir); err != nil {
		t.Fatal(err)
	}
	return dir
}

// One attempt at a time waits 1, 2 and 4 s, which is more than a call has.
func TestAFrozenServerBehindABalancerFailsNoCall(t *testing.T) {
	dir := buildApart(t)
	connect := func(frozenDeals, timeoutMs int) string {
		node := exec.CommandContext(t.Context(), "node", "--input-type=module", "-e", behindBalancer, fmt.Sprint(frozenDeals), fmt.Sprint(timeoutMs))
		node.Dir = dir
		out, err := node.CombinedOutput()
		if err != nil {
			t.Fatalf("%v\n%s", err, out)
		}
		return string(out)
	}
	if out := connect(0, 60_000); strings.Contains(out, "failed: ") {
		t.Errorf("with no frozen server, it %s", out)
	}
	if out := connect(3, 5000); strings.Contains(out, "failed: ") {
		t.Errorf("dealt the frozen server three times, it %s", out)
	}
}
