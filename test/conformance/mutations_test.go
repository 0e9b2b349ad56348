package conformance

import (
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

var (
	mutate = flag.Bool("mutate", false, "make TestMutations build and try every mutant")
	mutant = flag.String("mutant", "", "the command of a driver to use; TestMutations sets it")
)

// mutation is a one-line change to a file of a client.
type mutation struct{ file, right, wrong string }

func (m mutation) text(dir string) (string, error) {
	text, err := os.ReadFile(filepath.Join(dir, m.file))
	if err == nil && !strings.Contains(string(text), m.right) {
		err = fmt.Errorf("%s no longer has %q", m.file, m.right)
	}
	return strings.Replace(string(text), m.right, m.wrong, 1), err
}

func (m mutation) apply(dir string) error {
	if m.file == "" {
		return nil
	}
	text, err := m.text(dir)
	if err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(dir, m.file), []byte(text), 0o600)
}

// TestMutations breaks each rule in each client, and requires that the rule's test then fails.
// Without -mutate it only checks that the mutations still fit the code.
func TestMutations(t *testing.T) {
	t.Parallel()
	for i, dir := range []string{"../../client", "../../sdk/typescript/src", "../../sdk/csharp/Runtime/Internal"} {
		l := languages[i]
		try := func(name string, m mutation, pattern, symptom string) {
			if _, err := m.text(dir); err != nil {
				t.Error(err)
			} else if *mutate {
				t.Run(l.name+"/"+name, func(t *testing.T) {
					t.Parallel()
					scratch := must(os.MkdirTemp("", "mutant"))(t) // mcs can't take the commas of a test's name
					defer os.RemoveAll(scratch)
					command := strings.Join(must(l.build(scratch, m))(t), " ")
					if out, _ := exec.Command(os.Args[0], "-test.run", pattern, "-mutant", command).CombinedOutput(); !strings.Contains(string(out), symptom) {
						t.Errorf("%q for %q in %s was not caught:\n%s", m.wrong, m.right, m.file, out)
					}
				})
			}
		}
		for _, row := range mutations {
			rule := strings.ReplaceAll(row.rule, " ", "_")
			try(row.rule, row.in[i], "^TestRules$/"+l.name+"/^"+regexp.QuoteMeta(rule)+"$", "--- FAIL: TestRules/"+l.name+"/"+rule)
		}
		try("the checker sees calls out of order", unordered[i], "^TestOrder$/"+l.name, "objects failed the check")
	}
}

// unordered sends every call at once.
var unordered = [3]mutation{
	{"order.go", "if c.opts.unordered {", "if true {"},
	{"order.ts", "return queue.run(", "return this.send("},
	{"Order.cs", "turns.Add(call.Name, call);", ""},
}

// mutations has, for a rule of TestRules, a change to each of the languages.
var mutations = []struct {
	rule string
	in   [3]mutation
}{
	{"a write in doubt is retried under its id", [3]mutation{
		{"attempt.go", "From: a.from,", "From: 0,"},
		{"attempts.ts", "from: this.from,", "from: 0,"},
		{"Exchange.cs", "request.Retry.From = from;", ""},
	}},
	{"not being ready doesn't clear the doubt", [3]mutation{
		{"retry.go", "if out.res.Void {", "if out.res.Void || out.res.NotReady {"},
		{"retry.ts", "if (outcome.response.void)", "if (outcome.response.void || outcome.response.notReady)"},
		{"Exchange.cs", "if (response.Void)", "if (response.Void || response.NotReady)"},
	}},
	{"a void answer clears the doubt", [3]mutation{
		{"retry.go", "if out.res.Void {", "if false {"},
		{"retry.ts", "if (outcome.response.void)", "if (false)"},
		{"Exchange.cs", "if (response.Void)", "if (false)"},
	}},
	{"a refusal doesn't clear the doubt", [3]mutation{
		{"retry.go", "err != nil && tries.inDoubt()", "false && tries.inDoubt()"},
		{"retry.ts", "if (!attempts.inDoubt || error", "if (true || error"},
		{"Exchange.cs", "error != null && InDoubt", "false"},
	}},
	{"an older server gets no retry", [3]mutation{
		{"attempt.go", "(now == 0 || time.Since", "(time.Since"},
		{"attempts.ts", "(!now || performance", "(performance"},
		{"Exchange.cs", "Id = now == 0 ? null : ", "Id = "},
	}},
	{"a server that isn't ready is waited for", [3]mutation{
		{"retry.go", " && !out.res.NotReady", ""},
		{"retry.ts", " && !outcome.response.notReady", ""},
		{"Exchange.cs", " && !response.NotReady", ""},
	}},
	{"a goodbye leaves no doubt", [3]mutation{
		{"conn.go", "outcome{err: why})", "outcome{err: why, maybeApplied: true})"},
		{"connection.ts", "response.error, maybeApplied: false", "response.error, maybeApplied: true"},
		{"Connection.cs", "response.Error, false)", "response.Error, true)"},
	}},
	{"an unknown code is an unknown outcome", [3]mutation{
		{"retry.go", "(!write || tries.lost())", "true"},
		{"failure.ts", "return isWrite(request) ?", "return false ?"},
		{"Response.cs", "default: return new TheseusException(Theseus.Error.Unknown", "default: return new TheseusException(Theseus.Error.Unavailable"},
	}},
	{"damage is never delivered", [3]mutation{
		{"retry.go", "op == pb.Op_OP_GET && res.Code == pb.Code_CODE_OK || ", ""},
		{"failure.ts", "request.op === Op.Get || ", ""},
		{"Response.cs", "op == Op.Get || ", ""},
	}},
	{"an update's damaged answer is not believed", [3]mutation{
		{"retry.go", "len(res.Value) > 0 && damaged()", "false"},
		{"failure.ts", "response.value.length > 0 &&", "false &&"},
		{"Response.cs", "Value.Length > 0 &&", "false &&"},
	}},
	{"an attempt has its clock, connection and sum", [3]mutation{
		{"attempt.go", ", Connection: cn.nonce", ""},
		{"retry.ts", "connection.nonce", "new Uint8Array()"},
		{"Exchange.cs", "request.Retry.Connection = at.Nonce;", ""},
	}},
	{"an attempt has its clock, connection and sum", [3]mutation{
		{"retry.go", "left -= min(left/10, refusalMargin)", ""},
		{"retry.ts", "left - Math.min(left / 10, REFUSAL_MARGIN_MS)", "left"},
		{"Exchange.cs", "left - Math.Min(left / 10, Rules.RefusalMarginMs)", "left"},
	}},
	{"a retry waits out the range in doubt", [3]mutation{
		{"retry.go", "left > 0 && !wait", "left > time.Hour && !wait"},
		{"retry.ts", "if (wait > 0)", "if (false)"},
		{"Exchange.cs", "if (from > now &&", "if (false &&"},
	}},
	{"a refused write starts afresh", [3]mutation{
		{"attempt.go", "a.from, a.earliest)", "a.from)"},
		{"attempts.ts", "this.from, this.earliest)", "this.from)"},
		{"Exchange.cs", "Math.Max(from, earliest)", "from"},
	}},
	{"retries have a budget", [3]mutation{
		{"retry.go", "b.spent++", ""},
		{"retry.ts", "this.spent++;", ""},
		{"Exchange.cs", "spent++;", ""},
	}},
	{"a lapsed range needs no budget", [3]mutation{
		{"retry.go", " && !tries.lapsed()", ""},
		{"retry.ts", " && !attempts.lapsed", ""},
		{"Exchange.cs", " && !lapsed", ""},
	}},
	{"a write in doubt needs no budget", [3]mutation{
		{"retry.go", "if !tries.inDoubt() && ", "if "},
		{"retry.ts", "(!attempts.inDoubt && !attempts.lapsed", "(!attempts.lapsed"},
		{"Exchange.cs", "(!InDoubt && !lapsed", "(!lapsed"},
	}},
	{"retries end when servers forget", [3]mutation{
		{"attempt.go", " || time.Since(a.began) > retryWindow", ""},
		{"attempts.ts", " || performance.now() - this.began > RETRY_WINDOW_MS", ""},
		{"Exchange.cs", " || Time.Now - began > Rules.RetryWindowMs", ""},
	}},
	{"a silent server is left", [3]mutation{
		{"watchdog.go", "cn.giveUp(errSilent, silentTimeout)", ""},
		{"connection.ts", `this.giveUp("the server stopped answering")`, "{}"},
		{"Watchdog.cs", `connection.GiveUp("the server stopped answering");`, ""},
	}},
	{"a server that answers only pings is left", [3]mutation{
		{"watchdog.go", "return cn.client.pace.mayHop()", "return false"},
		{"watchdog.ts", "|| !this.pace.mayHop())", "|| true)"},
		{"Watchdog.cs", "&& pace.MayHop())", "&& false)"},
	}},
	{"a server that gives a watch up is left", [3]mutation{
		{"stream.go", "time.Since(s.started) > slowFailure", "false"},
		{"connection.ts", "if (watch && response.code", "if (false && response.code"},
		{"Connection.cs", "Time.Now - subscription.Started > Rules.SlowFailureMs", "false"},
	}},
	{"a server that keeps failing is left", [3]mutation{
		{"watchdog.go", "w.slowFailures++", ""},
		{"connection.ts", "++this.slowFailures", "0"},
		{"Watchdog.cs", "++slowFailures", "0"},
	}},
	{"a busy server is not left", [3]mutation{
		{"watchdog.go", " && time.Since(w.succeededAt) > took", ""},
		{"connection.ts", "this.succeededAt > started", "false"},
		{"Watchdog.cs", " && Time.Now - succeededAt > took", ""},
	}},
	{"a server that is leaving is left", [3]mutation{
		{"steer.go", "case cn.advice.Move:", "case false:"},
		{"steering.ts", "if (this.current.advice.move)", "if (false)"},
		{"Steering.cs", "if (current.Advice.Move || ", "if ("},
	}},
	{"an impaired server is left", [3]mutation{
		{"steer.go", "case cn.advice.Impaired && ", "case false && "},
		{"steering.ts", "=== this.fled ?", "?"},
		{"Steering.cs", "current.Advice == fled ?", "true ?"},
	}},
	{"advice is followed, with its cookie", [3]mutation{
		{"directory.go", "d.cookie = advice.Cookie", ""},
		{"directory.ts", "advice.cookie ?? this.cookie", "undefined"},
		{"Directory.cs", "advice.Cookie ?? Cookie", "null"},
	}},
	{"another cluster is not used", [3]mutation{
		{"dial.go", `case hello.Cluster != "" &&`, "case false &&"},
		{"connection.ts", "if (hello.cluster &&", "if (false &&"},
		{"Connection.cs", `if (hello.Cluster != "" &&`, "if (false &&"},
	}},
	{"a client of a region that is cut off settles down", [3]mutation{
		{"pace.go", "p.hops >= freeHops", "false"},
		{"watchdog.ts", "this.hops >= FREE_HOPS", "false"},
		{"Watchdog.cs", "hops >= Rules.FreeHops", "false"},
	}},
	{"slow handshakes are not multiplied", [3]mutation{
		{"dial.go", "len(pending)-1", "0"},
		{"race.ts", "MIN_STAGGER_MS, pending.size", "MIN_STAGGER_MS, 0"},
		{"Dialer.cs", "pending.Count - 1", "0"},
	}},
	{"the connection's changes are reported", [3]mutation{
		{"steer.go", "told = connected", ""},
		{"steering.ts", "this.told = connected;", ""},
		{"Steering.cs", "told = !told", "!told"},
	}},
	{"an overtaken event is not delivered", [3]mutation{
		{"watch.go", "bytes.Compare(version, w.newest) < 0 || ", ""},
		{"watch.ts", "version < this.seen.newest || ", ""},
		{"Sightings.cs", "string.CompareOrdinal(version, seen.Newest) < 0 || ", ""},
	}},
	{"an absence without a version orders no event", [3]mutation{
		{"watch.go", "w.unversioned = true", ""},
		{"watch.ts", "this.seen.noRecord = true", ""},
		{"Sightings.cs", `seen.Unversioned |= version == "";`, ""},
	}},
	{"a new state of a place shows only what's new", [3]mutation{
		{"place.go", "if w.state[name] == nil {", "if false {"},
		{"place.ts", "[...(this.shown?.keys() ?? [])]", "[]"},
		{"PlaceWatch.cs", "if (feed.Fresh)", "if (false)"},
	}},
	{"waiting puts are merged", [3]mutation{
		{"merge.go", "versionBefore(final.Version, i)", "final.Version[0*i:]"},
		{"merge.ts", "versionBefore(final.version, i)", "final.version"},
		{"Merge.cs", "VersionBefore(final.Version, i)", "final.Version"},
	}},
	{"waiting adds are merged", [3]mutation{
		{"merge.go", "req.Delta += w.req.Delta", "_ = w"},
		{"merge.ts", "delta: sum(group)", ""},
		{"Merge.cs", "merged.Update.Delta = Sum(group);", ""},
	}},
	{"conditions are not merged", [3]mutation{
		{"merge.go", " || r.If != api.Always", ""},
		{"merge.ts", " || update?.condition", ""},
		{"Merge.cs", " || r.Update.Condition != null", ""},
	}},
	{"a refused group is split", [3]mutation{
		{"order.go", "split := len(sender.group) > 1", "split := false"},
		{"order.ts", "split = group.length > 1", "split = false"},
		{"Order.cs", "split = group.Count > 1", "split = false"},
	}},
	{"a group is unknown as a whole", [3]mutation{
		{"order.go", "case errors.Is(err, ErrUnknown), w", "case w"},
		{"order.ts", "else if (unknown || ", "else if ("},
		{"Order.cs", "else if (kind == Error.Unknown || ", "else if ("},
	}},
	{"a read follows an earlier write", [3]mutation{
		{"order.go", "case last == nil,", "case true,"},
		{"order.ts", "if (last && ", "if (false && "},
		{"Order.cs", "if (last.Version == null ||", "if (true ||"},
	}},
	{"a write follows an earlier read", [3]mutation{
		{"order.go", "if c.opts.unordered {", "if req.Op == api.Get {"},
		{"order.ts", "    const queue =", "    if (request.op === Op.Get) return this.send(request, deadline);\n    const queue ="},
		{"Order.cs", "turns.Add(call.Name, call);", "if (call.Asked.IsWrite) turns.Add(call.Name, call);"},
	}},
	{"a read that can't be ordered is repeated", [3]mutation{
		{"order.go", "(w.fresh || comparable)", "true"},
		{"order.ts", "(comparable || this.covers >= w.number)", "true"},
		{"Order.cs", "(comparable || line.Covers >= read.Number)", "true"},
	}},
	{"an owner swaps only under its lock", [3]mutation{
		{"own.go", "if err := o.renew(ctx); len(o.lock) == 0 {", "if err := ctx.Err(); len(o.lock) == 0 {"},
		{"own.ts", "await this.renew().catch((error) => {", "await Promise.resolve().catch((error) => {"},
		{"../Ownership.cs", "if (!await Renew()) throw", "if (false) throw"},
	}},
	{"an owner that can't renew hears of it", [3]mutation{
		{"own.go", " || ctx.Err() != nil", ""},
		{"own.ts", " || performance.now() >= this.renewed + this.ttlMs", ""},
		{"../Ownership.cs", " && Time.Now < renewed + ttl.TotalMilliseconds", ""},
	}},
}
