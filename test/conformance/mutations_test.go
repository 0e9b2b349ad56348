package conformance

import (
	"flag"
	"fmt"
	"hash/crc32"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

var (
	mutate = flag.Bool("mutate", false, "make TestMutations build and try every mutant")
	oneIn  = flag.Uint("one-in", 1, "with -mutate, try only about one mutant in so many, always the same ones")
	mutant = flag.String("mutant", "", "the command of a driver to use; TestMutations sets it")
)

// mutation is a one-line change to a file of a client.
type mutation struct{ file, right, wrong string }

func (m mutation) text(dir string) (string, error) {
	text, err := os.ReadFile(filepath.Join(dir, m.file))
	if n := strings.Count(string(text), m.right); err == nil && n != 1 { // a second could take the change from the first
		err = fmt.Errorf("%s has %q %d times, not once", m.file, m.right, n)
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
			if m.file == "" {
				return
			}
			if _, err := m.text(dir); err != nil {
				t.Error(err)
			} else if *mutate && uint(crc32.ChecksumIEEE([]byte(l.name+name)))%*oneIn == 0 {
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
	{"order.go", "if c.opts.unordered &&", "if true ||"},
	{"order.ts", "return this.queueOf(name).run(request, deadline, view)", "return this.send(request, deadline)"},
	{"Order.cs", "turns.Add(call.Name, call);", ""},
}

// mutations has, for a rule of TestRules, a change to each of the languages. It is empty where
// the client lacks the rule, has it in two places or in shared code, or shows it only to its own tests.
var mutations = []struct {
	rule string
	in   [3]mutation
}{
	{"a commit is merged with nothing", [3]mutation{1: {"order.ts", "deadline, undefined, true)", "deadline)"}, {"Transaction.cs", "Alone = true;", ""}}},
	{"a commit waits for the turn of all its names", [3]mutation{1: {"transaction.ts", "names.map((name) => this.order", "names.slice(0, 1).map((name) => this.order"}, {"Transaction.cs", "missing = turns.Count;", "missing = 1;"}}},
	{"a commit finishes an unknown put first", [3]mutation{1: {"retry.ts", "for (const name of names) if", "for (const name of names.slice(0, 1)) if"}, {"Unsettled.cs", "write.Steps == null ?", "true ?"}}},
	{"an unknown commit is withdrawn, once", [3]mutation{1: {"retry.ts", "unsettled.forgetCommit(request);", "{}"}, {"Exchange.cs", "Forget(earlier)", "Forget(earlier.Name)"}}},
	{"a read behind a snapshot doesn't go back", [3]mutation{1: {"order.ts", "this.settle(w, PRESENT, 0)", "this.settle(w, noState(), 0)"}}},
	{"an event waits for a snapshot", [3]mutation{1: {"transaction.ts", "record.pin(name)", "() => name"}, {"Transaction.cs", "sightings.Pin(turn.Name);", "{ }"}}},
	{"a transaction's answer orders events", [3]mutation{1: {"transaction.ts", "if (condition && ", "if (false && "}, {"Transaction.cs", "condition?.Kind > 0", "false"}}},
	{"a transaction waits for a GetMany", [3]mutation{1: {"transaction.ts", "ahead.length > 0", "false"}}},
	{"a damaged snapshot is not believed", [3]mutation{1: {"failure.ts", "response.receipt?.objects ?? ", ""}, {"Response.cs", "Receipt?.Objects ?? ", ""}}},
	{"a batch of appends keeps to the limits", [3]mutation{
		{"log.go", " || bytes > api.MaxTransactionBytes", ""},
		{"merge.ts", " || run.length === MAX_TRANSACTION_STEPS", ""},
		{"Appends.cs", "(bytes += ", "(bytes = "},
	}},
	{"a log says nothing of the object of its name", [3]mutation{1: {"transaction.ts", " || isOnLog(action)", ""}}},
	{"a follower goes on after its last entry", [3]mutation{
		{"logfollow.go", "page.Id, false", "0, false"},
		{"log.ts", "id: page.id", "id: 0n"},
		{"Logs.cs", "at.Id = page.Id;", ""},
	}},
	{"a follower takes no gap, repeat or damage", [3]mutation{
		{"logfollow.go", "number == f.at.After+1", "number > f.at.After"},
		{"log.ts", "page.first === after + 1", "page.first > after"},
		{"Logs.cs", "Damaged |=", "Damaged &="},
	}},
	{"a busy follower holds bounded memory", [3]mutation{
		{"logfollow.go", " || earlier.logBytes > maxUntakenLogBytes", ""},
		{"log.ts", "this.bytes + this.bytesInHand > MAX_UNTAKEN_LOG_BYTES", "false"},
		{"Subscription.cs", "> Rules.MaxUntakenLogBytes", "< 0"},
	}},
	{"a write in doubt is retried under its id", [3]mutation{
		{"attempt.go", "GetBorn(), From: a.from,", "GetBorn(),"},
		{"attempts.ts", "followed, connection, from: this.from,", "followed, connection, from: 0,"},
		{"Exchange.cs", "request.Retry.From = from;", ""},
	}},
	{"not being ready doesn't clear the doubt", [3]mutation{
		{"retry.go", "if out.res.Void {", "if out.res.Void || out.res.NotReady {"},
		{"retry.ts", "if (outcome.response.void)", "if (outcome.response.void || outcome.response.notReady)"},
		{"Exchange.cs", "if (response.Void)", "if (response.Void || response.NotReady)"},
	}},
	{"a misdated write is not retried", [3]mutation{
		{"retry.go", " && !out.res.Misdated", ""},
		{"retry.ts", " && !outcome.response.misdated", ""},
		{"Exchange.cs", " || response.Misdated", ""},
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
		{"attempts.ts", "(!now || this.tooOld", "(this.tooOld"},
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
		{"retry.go", "(!write || tries.lost(out.res))", "true"},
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
		{"attempt.go", ", Connection: cn.nonce}", "}"},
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
	{"a put of 4 KiB may follow", [3]mutation{
		{"uplink.go", "+bytes <=", "+bytes+writeOverhead <="},
		{"uplink.ts", "+ bytes <=", "+ bytes + WRITE_OVERHEAD <="},
		{"Uplink.cs", "+ write.Size <=", "+ Bytes(write) <="},
	}},
	{"a quick answer makes room for followers", [3]mutation{
		{"uplink.go", ", u.paced))", "))"},
		{"uplink.ts", ", this.paced)", ")"},
		{"Uplink.cs", "Math.Max(drained, paced)", "drained"},
	}},
	{"a slow answer makes no room for followers", [3]mutation{
		{"uplink.go", "max(took, time.Millisecond)", "time.Millisecond"},
		{"uplink.ts", "Math.max(tookMs, 1)", "1"},
		{"Uplink.cs", "Math.Max(tookMs, 1)", "1"},
	}},
	{"the round trip is measured again", [3]mutation{
		{"conn.go", "cn.remeasure()", ""},
		{"connection.ts", "this.calls.size > 0 || age", "this.calls.size >= 0 || age"},
		{"Connection.cs", "if (calls.Count == 0) watchdog.Remeasure();", ""},
	}},
	{"a far server's quicker hello keeps no client abroad", [3]mutation{
		{"dial.go", "&& !abroad {", "&& (!abroad || true) {"},
		{"race.ts", "&& !abroad)", "&& (!abroad || index > 0))"},
		{"Dialer.cs", "best.Server.Region != directory.Region) break;", "best.Server.Region == null) break;"},
	}},
	{"a steady client's first range is short", [3]mutation{
		{"pace.go", "return p.mean > 0 &&", "return p.mean < 0 &&"},
		{"watchdog.ts", "&& this.mean > 0", "&& this.mean < 0"},
		{"Watchdog.cs", "&& mean > 0", "&& mean < 0"},
	}},
	{"a large value's range is long", [3]mutation{
		{"pace.go", " && bytes <= maxShortRangeBytes", ""},
		{"watchdog.ts", "bytes <= MAX_SHORT_RANGE_BYTES", "MAX_SHORT_RANGE_BYTES > 0"},
		{"Watchdog.cs", " && bytes <= Rules.MaxShortRangeBytes", ""},
	}},
	{"ranges are long after one has run out", [3]mutation{
		{"retry.go", "c.pace.lapsed()", ""},
		{"retry.ts", "this.steering.pace.lapsed()", ""},
		{"Exchange.cs", "Steering.Pace.Lapsed();", "{ }"},
	}},
	{"a retry begins where its server ended the range", [3]mutation{
		{"attempt.go", "cmp.Or(res.GetUntil(), ", "cmp.Or(0, "},
		{"retry.ts", "attempts.lost(outcome.response)", "attempts.lost()"},
		{"Exchange.cs", "Lost(response.Until)", "Lost()"},
	}},
	{"a put whose followers did nothing is retried whole", [3]mutation{
		{"chain.go", "return f.next.mayBeApplied()", "return true"},
		{"chain.ts", "!!this.next && !this.next.didNothing", "!!this.next"},
		{"Exchange.cs", " && Flight.Next.Fate != Fate.DidNothing", ""},
	}},
	{"a standby that is answered first takes over", [3]mutation{
		{"standby.go", "if !cn.advice.Move && old", "if cn.advice.Move && old"},
		{"steering.ts", "if (!found.advice.move) old", "if (found.advice.move) old"},
		{"Steering.cs", "if (!found.Advice.Move) old", "if (found.Advice.Move) old"},
	}},
	{"a standby is closed if the server answers", [3]mutation{
		{"watchdog.go", "\t\tanswered()\n", "_ = answered\n"},
		{"steering.ts", "old.whenHeard(() => wanted.abort());", ""},
		{"Steering.cs", "old.WhenHeard(wanted.Cancel);", ""},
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
		{"retry.ts", "!attempts.inDoubt && !attempts.lapsed", "!attempts.lapsed"},
		{"Exchange.cs", "(!InDoubt && !lapsed", "(!lapsed"},
	}},
	{"retries end when servers forget", [3]mutation{
		{"attempt.go", " || time.Since(a.began) > retryWindow", ""},
		{"attempts.ts", " || this.tooOld", ""},
		{"Exchange.cs", " || !Settling && Time.Now - began > Rules.RetryWindowMs", ""},
	}},
	{"a silent server is left", [3]mutation{
		{"watchdog.go", "cn.giveUp(errSilent, silentTimeout)", ""},
		{"connection.ts", "this.giveUp(why)", "{}"},
		{"Watchdog.cs", "if (pinged) return now - pingedAt > ", "if (pinged) return 0 > "},
	}},
	{"a server that answers only pings is left", [3]mutation{
		{"watchdog.go", "return !hasUnread(cn.socket) && cn.client.mayHop()", "return false"},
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
	{"a call in a dark space is excused", [3]mutation{
		{"watchdog.go", "|| cn.excused(", "|| false && cn.excused("},
		{"connection.ts", "if (!this.excused(id, request)) return", "return"},
		{"Connection.cs", "if (Excused(call.Id, call.Request.Name))", "if (call.Id == 0)"},
	}},
	{"a watch in a dark space is excused", [3]mutation{
		{"conn.go", " && !cn.excused(s.id, s.name)", ""},
		{"connection.ts", " && !this.excused(response.id, watch.request)", ""},
		{"Connection.cs", "if (Excused(id, name))", "if (id == 0)"},
	}},
	{"a refused probe excuses nothing", [3]mutation{
		{"probe.go", " || code == pb.Code_CODE_DENIED", ""},
		{"connection.ts", " || code === Code.Denied", ""},
		{"Watchdog.cs", " || code == Code.Denied", ""},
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
		{"pace.go", "if p.hops >= freeHops", "if false"},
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
		{"view.go", "(order >= 0 || !older && !g.absent)", "true"},
		{"record.ts", "(state.version >= newest || (!older && !wasAbsent))", "true"},
		{"View.cs", " && order >= 0)", ")"},
	}},
	{"an absence without a version orders no event", [3]mutation{
		{"view.go", "g.gone = max(g.gone, cmp.Or(s.answered, v.record.now()))", "_ = cmp.Or(0)"},
		{"record.ts", "g.gone = Math.max(g.gone, state.answered ?? this.record.now())", ""},
		{"View.cs", "g.Gone = sightings.Now();", "{ }"},
	}},
	{"a new state of a place shows only what's new", [3]mutation{
		{"place.go", "if _, exists := w.state[name]; !exists {", "if false {"},
		{"place.ts", "[...(this.shown?.keys() ?? [])]", "[]"},
		{"PlaceWatch.cs", "if (feed.Fresh)", "if (false)"},
	}},
	{"a place reads a name that was found absent", [3]mutation{
		{"place.go", "w.settle(ctx, entries)", ""},
		{"place.ts", "this.shown && !this.whole ?", "this.shown && this.whole ?"},
		{"PlaceWatch.cs", "if (started && !whole) await", "if (started && whole) await"},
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
		{"merge.go", " || r.Conditional()", ""},
		{"merge.ts", " || update?.condition", ""},
		{"Merge.cs", " || r.Update.Condition != null && !Replaces(r)", ""},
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
	{"a group outlasts its last write", [3]mutation{
		{"order.go", "w.merger.writes == 0", "true"},
		{"order.ts", "w.group.length === 1 ||", "true ||"},
		{"Order.cs", "count > 1 && !sender.Over", "false"},
	}},
	{"a cancelled write is not sent", [3]mutation{
		{"order.go", "return other == w", "return false"},
		{"order.ts", `if (w.phase === "queued") this.waiting`, "if (false) this.waiting"},
		{"Order.cs", "call.Line.Waiting.Remove(call);", "{ }"},
	}},
	{"a read follows an earlier write", [3]mutation{
		{"order.go", "case last == nil,", "case true,"},
		{"order.ts", "if (last && ", "if (false && "},
		{"Order.cs", "if (last.Version == null ||", "if (true ||"},
	}},
	{"a write follows an earlier read", [3]mutation{
		{"order.go", "if c.opts.unordered &&", "if req.Op == api.Get &&"},
		{"order.ts", "return this.queueOf(name).run(", "return request.op === Op.Get ? this.send(request, deadline) : this.queueOf(name).run("},
		{"Order.cs", "turns.Add(call.Name, call);", "if (call.Asked.IsWrite) turns.Add(call.Name, call);"},
	}},
	{"a read that can't be ordered is repeated", [3]mutation{
		{"order.go", "(w.fresh || comparable)", "true"},
		{"order.ts", "(comparable || this.covers >= w.number)", "true"},
		{"Order.cs", "(comparable || line.Covers >= read.Number)", "true"},
	}},
	{"an add that was never sent leaves its group", [3]mutation{
		{"shared.go", "s.outdated = true", ""},
		{"shared.ts", "this.outdated = true;", ""},
		{"Call.cs", "Outdated = true;", ""},
	}},
	{"a refused group drops a write that has ended", [3]mutation{
		{"order.go", " && err != errOutdated", ""},
		{"order.ts", " && error !== OUTDATED", ""},
		{"Order.cs", " && error != Exchange.OutdatedError", ""},
	}},
	{"a group ends with its last caller", [3]mutation{
		{"order.go", "w.merger.writes == 0", "false"},
		{"shared.ts", "--this.writes === 0", "false"},
		{"Call.cs", "--writes == 0", "false"},
	}},
	{"calls without a server are unavailable", [3]mutation{
		{"shared.go", "s.outdated = true\n\treturn s.sent", "s.outdated = true\n\treturn true"},
		{"order.ts", "if (w.shared?.sent)", "if (true)"},
		{"Call.cs", "return Sent;", "return true;"},
	}},
	{"an owner's put that has timed out is not sent", [3]mutation{
		{},
		{"own.ts", "this.swap(until, signal, async", "this.swap(Infinity, this.lost, async"},
		{},
	}},
	{"puts overlap, and end in order", [3]mutation{
		{"chain.go", "close(f.ended)\n\t\t<-f.turn", "close(f.ended)"},
		{"chain.ts", "while (this.chain.flights[0] !== this)", "while (this.bytes < 0)"},
		{"Exchange.cs", " || flight.Group.Count > 0", ""},
	}},
	{"other calls wait for a chain", [3]mutation{
		{"chain.go", "bytes <= maxChainBytes && ", ""},
		{"chain.ts", "<= MAX_CHAIN_BYTES", "<= 2 * MAX_CHAIN_BYTES"},
		{"Chain.cs", "<= Rules.MaxChainBytes", "<= 2 * Rules.MaxChainBytes"},
	}},
	{"only a chain's last put may take a new version", [3]mutation{
		{"chain.go", "q.kind == (chainKind{op: api.Put})", "false"},
		{"chain.ts", `chain.kind === "overwrite" ?`, "false ?"},
		{"Chain.cs", "Next != null && !Sender", "false && !Sender"},
	}},
	{"refused followers wait for their turn", [3]mutation{
		{"chain.go", " && !f.follows()", ""},
		{"chain.ts", "(inDoubt || !this.follows)", "(inDoubt || true)"},
		{"Exchange.cs", " && (InDoubt || !Follows)", ""},
	}},
	{"a put with an unknown follower is not retried", [3]mutation{
		{"chain.go", "errors.Is(f.err, ErrUnknown)", "errors.Is(f.err, ErrFull)"},
		{"chain.ts", " && !(result instanceof UnknownOutcomeError)", ""},
		{"Chain.cs", "shared != Fate.DidNothing", "shared == Fate.Open"},
	}},
	{"a follower settles an unknown put", [3]mutation{
		{"retry.go", "if ordered && err == nil {", "if ordered && err == nil && tries.floor != 0 {"},
		{"retry.ts", "of names) unsettled.set", "of floor ? names : []) unsettled.set"},
		{"Exchange.cs", "error == null && request.IsWrite", "error == null && earlier != null"},
	}},
	{"every unknown add is withdrawn", [3]mutation{
		{"unsettled.go", "if w.plain {", "if true {"},
		{"unsettled.ts", "isUpdate(request) ? this.get", "false ? this.get"},
		{"Exchange.cs", "Before = request.IsUpdate ?", "Before = false ?"},
	}},
	{"a client goes home however often that has failed", [3]mutation{
		{"directory.go", " && (current.Region == d.region || s.Region != d.region)", ""},
		{"directory.ts", " && !leadsHome", ""},
		{"Directory.cs", " || current.Region != Region && s.Region == Region", ""},
	}},
	{"a very slow server is left, but only one", [3]mutation{
		{"steer.go", " && time.Since(c.leftSlowAt) > hopEvery", ""},
		{"steering.ts", "performance.now() - this.leftSlowAt < HOP_EVERY_MS || ", ""},
		{"Steering.cs", "Time.Now - leftSlowAt < Rules.HopEveryMs || ", ""},
	}},
	{"a very slow server is left, but only one", [3]mutation{
		{"steer.go", "c.dir.avoid(cn.server.Address, avoidSlowFor)", "c.avoid(cn)"},
		{"steering.ts", ", AVOID_SLOW_FOR_MS);", ");"},
		{"Steering.cs", ", Rules.AvoidSlowForMs", ""},
	}},
	{"a slow link is not blamed on the server", [3]mutation{
		{"watchdog.go", "2*s.arriving", "0"},
		{"watchdog.ts", "2 * this.arriving", "0"},
		{"Watchdog.cs", "2 * arriving", "0"},
	}},
	{"a very slow server is not left for another region", [3]mutation{
		{"steer.go", " && c.dir.hasNeighbour(cn.server)", ""},
		{"steering.ts", "HOP_EVERY_MS || !this.directory.hasAlternative(connection.server)", "HOP_EVERY_MS"},
		{"Steering.cs", "HopEveryMs || !directory.HasNeighbour(connection.Server)", "HopEveryMs"},
	}},
	{"a backlog is spread over the next server's bytes", [3]mutation{
		{"retry.go", "!c.pace.piledUp(began, cn.opened)", "!began.IsZero()"},
		{"retry.ts", " && !this.steering.pace.piledUp(began, connection.openedAt)", ""},
		{"Exchange.cs", "Steering.Pace.PiledUp(runAt, at.OpenedAt)", "false"},
	}},
	{"a slow upload outlasts a pause", [3]mutation{
		{"watchdog.go", "client.pace.pingWait() + cn.patience()", "client.pace.pingWait()"},
		{"watchdog.ts", " + patience", ""},
		{"Watchdog.cs", " + connection.Patience", ""},
	}},
	{"a crowd of readers shares a place's next state", [3]mutation{
		{"placereads.go", "line.begun < ", "line.running < "},
		{"placereads.ts", "line.begun < ", "line.running < "},
		{"PlaceReads.cs", "line.Begun < ", "line.Running < "},
	}},
	{"an owner swaps only under its lock", [3]mutation{
		{"own.go", "err := o.renew(ctx);", "err := ctx.Err();"},
		{"own.ts", "await this.renew(until, signal).catch((error) => {", "await Promise.resolve().catch((error) => {"},
		{"../Ownership.cs", "if (!await Renew(stop)) throw", "if (false) throw"},
	}},
	{"an owner that can't renew hears of it", [3]mutation{
		{"own.go", " || !time.Now().Before(o.expires())", ""},
		{"own.ts", " || performance.now() >= this.expires", ""},
		{"../Ownership.cs", " && Time.Now < Expires", ""},
	}},
	{"an event waits for an add's total", [3]mutation{
		{"order.go", "		if req.Op == api.Add {", "		if false {"},
		{"order.ts", " || isAdd(w.request))", ")"},
		{"Order.cs", "if (call.Asked.IsAdd) sightings", "if (false) sightings"},
	}},
	{"an event waits for a read between merged writes", [3]mutation{
		{"order.go", " || w.req.Op == api.Get && n > 1", ""},
		{"order.ts", "w.request.op === Op.Get || isAdd", "isAdd"},
		{"Order.cs", " || count > 1 && line.Group.Exists(call => !call.Asked.IsWrite)", ""},
	}},
	{"new counters don't keep a place from their client", [3]mutation{
		{"place.go", "w.view.keepEarlier()", ""},
		{"place.ts", "view.keepEarlier();", ""},
		{"PlaceWatch.cs", "view.KeepEarlier();", "{ }"},
	}},
	{"a late answer to a put doesn't set a place back", [3]mutation{
		{"view.go", "seen: v.seen, ", ""},
		{"record.ts", "earlier.seen.set(name, g)", "[name, g]"},
		{"View.cs", "Earlier.seen = seen;", ""},
	}},
	{"a watch doesn't keep a place from its client", [3]mutation{
		{"place.go", "r.awaitHolds(ctx, w.name, true)", ""},
		{"place.ts", "concerns, !!this.shown)", "concerns, false)"},
		{"PlaceWatch.cs", "if (started && overtaken == 0) await", "if (false) await"},
	}},
	{"a GetMany shows what a later get has", [3]mutation{
		{"batch.go", "case c.number > r.from:", "case false:"},
		{"client.ts", "if (instead) found.set", "if (false) found.set"},
		{},
	}},
	{"later writes return after a GetMany", [3]mutation{
		{"batch.go", "r.closed || req.Op != api.Get ||", "r.closed ||"},
		{"call.ts", "request.op !== Op.Get || (!!request.known", "(!!request.known"},
		{},
	}},
	{"a held write has a limit of its own", [3]mutation{
		{},
		{},
		{"Order.cs", " && Time.Now < call.Held.Until", ""},
	}},
	{"a denied swap makes Own denied", [3]mutation{
		{"own.go", "errors.Is(err, ErrInvalid) { // trying", "false { // trying"},
		{"own.ts", "isFinal(error) ? error", "false ? error"},
		{"../Ownership.cs", "? refusal.Error :", "? Error.Unavailable :"},
	}},
	{"a renewal goes ahead of a burst", [3]mutation{
		{"room.go", "inDoubt || renews", "inDoubt && renews"},
		{"room.ts", "inDoubt || renews", "inDoubt"},
		{"Room.cs", "inDoubt || request", "inDoubt && request"},
	}},
	{"a write in doubt goes ahead of a burst", [3]mutation{
		{"room.go", "inDoubt || renews", "renews"},
		{"room.ts", "inDoubt || renews", "renews"},
	}},
	{"reads refused for their size are retried", [3]mutation{
		{"retry.go", "answerBytes > 0 || ", ""},
		{"retry.ts", "answerBytes > 0 || ", ""},
		{"Exchange.cs", "AnswerBytes > 0 || ", ""},
	}},
	{"a burst keeps to the requests under way", [3]mutation{
		{"room.go", "min(res.MaxRequests, maxUnderWay)", "maxUnderWay"},
		{"room.ts", "Math.min(maxRequests, MAX_UNDER_WAY)", "MAX_UNDER_WAY"},
		{"Room.cs", "Math.Min(response.MaxRequests, Rules.MaxUnderWay)", "Rules.MaxUnderWay"},
	}},
	{"failing conditions share an answer", [3]mutation{
		{"order.go", " || !w.fresh ||", " ||"},
		{"order.ts", " || this.covers < number", ""},
		{"Order.cs", " && line.Covers >= call.Number", ""},
	}},
	{"a cancelled update is reported truly", [3]mutation{
		{"updates.go", "step.writes && u.refusal == nil", "false"},
		{"updates.ts", "step?.writes && this.offer.value", "false"},
		{"Updates.cs", "step?.Writes == true && call.Value != null", "false"},
	}},
	{"a write's tags follow an unknown one's", [3]mutation{
		{"unsettled.go", "return w.tries.from, nil", "return 0, nil"},
		{"retry.ts", "return attempts.end;", "return 0;"},
		{"Exchange.cs", "? 0 : earlier.End; //", "? 0 : 0UL; //"},
	}},
	{"an update finishes an unknown put first", [3]mutation{
		{"unsettled.go", "case w.plain && !isUpdate(req):", "case w.plain:"},
		{"retry.ts", "else if (!isUpdate(next))", "else"},
		{"Exchange.cs", " || wanted.IsUpdate)", ")"},
	}},
	{"an owner doesn't take a namesake's lock for its own", [3]mutation{
		{"own.go", " || !renews(failed.Current.Version, o.lock)", ""},
		{"own.ts", "return predecessor(version) === old", "return predecessor(version) >= old"},
		{"../Ownership.cs", " || !Renews(current.Version, lockVersion)", ""},
	}},
	{"an owner knows its renewal in a sequenced place", [3]mutation{
		{"own.go", "%(1<<30)", "%(1<<31)"},
		{"own.ts", "% 2 ** 30", "% 2 ** 31"},
		{"../Ownership.cs", "% (1u << 30)", "% (1u << 31)"},
	}},
	{"a listing gives no name of another space", [3]mutation{
		{"scope.go", "in == s.space &&", "in >= s.space &&"},
		{"name.ts", " && name.startsWith(HEAD_START) === prefix.startsWith(HEAD_START)", ""},
		{},
	}},
	{"a write without retries pings first", [3]mutation{
		{"retry.go", "if write && !cn.alive(ctx)", "if false"},
		{"retry.ts", "write && connection.stale", "false"},
		{"Exchange.cs", "request.IsWrite && at.Stale", "false"},
	}},
	{"a write without retries waits for its server", [3]mutation{
		{"conn.go", "!k.once || k.req != nil", "true || k.once"},
		{"connection.ts", "if (!call.sent || ", "if (true || "},
		{"Connection.cs", "if (!call.Request.IsWrite || ", "if (true || "},
	}},
	{"a refused add orders events", [3]mutation{
		{"objects.go", "err != nil && !isVerdict(err)", "err != nil"},
		{"call.ts", " || !!state.version", ""},
		{"Order.cs", ` || state.Partial && state.Version != ""`, ""},
	}},
	{"a failed condition orders events", [3]mutation{
		{"objects.go", " && !isVerdict(err) {", " {"},
		{"call.ts", "!state.verdict || !state.partial || !!state.version", "!state.verdict"},
		{"Order.cs", " || error is ConditionFailedException", ""},
	}},
	{"a watch is resumed, and repeats nothing", [3]mutation{
		{"watch.go", "return w.last != nil &&", "return false &&"},
		{"watch.ts", "=== this.delivered;", "=== undefined;"},
		{"ObjectWatch.cs", "== shown;", "== null;"},
	}},
	{"a watch is resumed, and repeats nothing", [3]mutation{
		{"feed.go", "check(pb.Op_OP_GET, res.", "check(pb.Op_OP_WATCH, res."},
		{"failure.ts", " || request.op === Op.Watch", ""},
		{"Response.cs", "op == Op.Watch || ", ""},
	}},
	{"a watch is resumed, and repeats nothing", [3]mutation{
		{"feed.go", "case errors.Is(err, ErrInvalid):", "case false:"},
		{"feed.ts", "if (isFinal(this.refusal))", "if (false)"},
		{"Subscription.cs", "failure.IsFinal || ", ""},
	}},
	{"the deletion of an unknown name is not shown", [3]mutation{
		{"place.go", "s.absent && present", "s.absent && (present || true)"},
		{},
		{"PlaceWatch.cs", "state.IsAbsent ? present", "state.IsAbsent ? true"},
	}},
	{"a new state of a place shows only what's new", [3]mutation{
		{"place.go", "res); res.More {", "res); false {"},
		{"place.ts", "if (event.more) return;", ""},
		{"Subscription.cs", " || latest.More", ""},
	}},
	{"a new state of a place shows only what's new", [3]mutation{
		{"stream.go", "if !e.Deleted && ", "if false && "},
		{"failure.ts", "!e.deleted", "false"},
		{"Response.cs", "e => !e.Deleted && ", "e => false && "},
	}},
	{"a new state of a place shows only what's new", [3]mutation{
		{"place.go", "version != string(s.Version)", "version != \"?\""},
		{"place.ts", ": state.version !== shown.get(name)", ": true"},
		{"PlaceWatch.cs", ": known != state.Version", ": true"},
	}},
	{"the old connection is closed", [3]mutation{
		{"conn.go", "go cn.close(errRetired)", ""},
		{"connection.ts", "if (this.retired && this.calls.size === 0)", "if (false)"},
		{"Connection.cs", "            if (calls.Count == 0) Close(why);\n", ""},
	}},
	{"advice is followed, with its cookie", [3]mutation{
		{"directory.go", "d.cluster = advice.Cluster", ""},
		{"directory.ts", "this.cluster ||= advice.cluster;", ""},
		{"Directory.cs", "Cluster = advice.Cluster;", "{ }"},
	}},
	{"damage is never delivered", [3]mutation{
		{},
		{"wire.ts", "if (this.checksummed && checksum(body)", "if (false && checksum(body)"},
		{"Frames.cs", "if (Checksummed && Crc32c", "if (false && Crc32c"},
	}},
	{"an update's damaged answer is not believed", [3]mutation{
		{"retry.go", " || res.Found)", ")"},
		{"failure.ts", "return response.found &&", "return false &&"},
		{"Response.cs", " || Found;", ";"},
	}},
	{"conditions are not merged", [3]mutation{
		{"merge.go", " || r.KeepTTL != first.KeepTTL", ""},
		{"merge.ts", "update?.keepTtl ? \"keep\"", "false ? \"keep\""},
		{"Merge.cs", " || r.Update.KeepTtl != first.Update.KeepTtl", ""},
	}},
	{"different expiries are not merged", [3]mutation{
		{"merge.go", " || r.Op == api.Add && r.TTL != first.TTL", ""},
		{"merge.ts", "add ${update.ttlMs}", "add"},
		{"Merge.cs", " || r.IsAdd && r.Update.TtlMs != first.Update.TtlMs", ""},
	}},
	{"different expiries are not merged", [3]mutation{
		{"merge.go", " || r.Op == api.Expire", ""},
		{"merge.ts", " || update?.action === Action.Expire", ""},
		{"Merge.cs", " || r.Update.Verb == Verb.Expire", ""},
	}},
	{"only a group's last write is unavailable", [3]mutation{
		{"order.go", "w == sender && !split", "!split"},
		{"order.ts", "w === sender && !split", "!split"},
		{"Order.cs", "i == group.Count - 1 && !split", "!split"},
	}},
	{"a read that can't be ordered is repeated", [3]mutation{
		{"order.go", "covers = w.covers", ""},
		{"order.ts", "      covers = this.made;\n", ""},
		{"Order.cs", "error, line.MadeAtTurn)", "error, 0)"},
	}},
	{"overlapping reads don't go back", [3]mutation{
		{"order.go", "last.Version) >= 0", "last.Version) != 0"},
		{"order.ts", "found.version >= last.version", "found.version !== last.version"},
		{"Order.cs", "last.Version) >= 0", "last.Version) != 0"},
	}},
	{"the stable name is used again", [3]mutation{
		{"steer.go", "if byName && u >= leave {", "if byName && false {"},
		{"steering.ts", "if (round === 0 && known.length > 0 && !directory.indirect)", "if (directory.cluster)"},
		{"Steering.cs", "if (round == 0 && known.Count > 0 && !directory.Indirect)", "if (directory.Cluster != \"\")"},
	}},
	{"a greeting without checksums is refused", [3]mutation{
		{"dial.go", "case res.FrameChecksums &&", "case false &&"},
		{"wire.ts", "if (response.frameChecksums &&", "if (false &&"},
		{"Connection.cs", "if (response.FrameChecksums &&", "if (false &&"},
	}},
	{"a fallback to another region is reported", [3]mutation{
		{"region.go", "c.opts.warn(message)", ""},
		{"steering.ts", "if (urge <= Urge.Reconsider) this.warnIfAway();", ""},
		{"Steering.cs", "if (away && !warned)", "if (false)"},
	}},
	{"a watcher leaves a dead server in about a second", [3]mutation{
		{"watchdog.go", "return watchQuiet - min(max(quiet, 0), watchQuiet)", "return 2*watchQuiet - min(quiet, 0)"},
		{"watchdog.ts", ": WATCH_QUIET_MS,", ": 2 * WATCH_QUIET_MS,"},
		{"Watchdog.cs", ">= Rules.WatchQuietMs", ">= 2 * Rules.WatchQuietMs"},
	}},
	{"an application that stops reading holds bounded memory", [3]mutation{
		{"stream.go", "len(res.entries) > maxUntaken", "false"},
		{},
		{"Subscription.cs", "entries.Count > Rules.MaxUntaken", "false"},
	}},
	{"events are acknowledged, and may come in parts", [3]mutation{
		{"conn.go", "cn.acknowledge()", ""},
		{"connection.ts", "this.enqueue(++this.lastID, { op: Op.Ack });", ""},
		{"Connection.cs", "Enqueue(new Request(Op.Ack), ++lastId);", "{ }"},
	}},
	{"a watch says which version it holds", [3]mutation{
		{"watch.go", "req.Known = w.last.Version", ""},
		{"watch.ts", "if (code !== Code.Unchanged) ", ""},
		{"ObjectWatch.cs", `Hex.Parse(shown ?? "")`, "null"},
	}},
	{"a place is sent only what it lacks", [3]mutation{
		{"resume.go", "kept[i/8]>>(i%8)&1 != 0", "i >= 0"},
		{"place.ts", "[state, unshown]", "[state, new Map(unshown)]"},
		{"PlaceWatch.cs", "pending.Remove(e.Name);", "{ }"},
	}},
	{"packed entries are unpacked and checked", [3]mutation{
		{"stream.go", "intact && err == nil", "intact || err == nil"},
		{"events.ts", "r.pos < r.len ? checksum", "r.pos <= r.len ? checksum"},
		{"Response.cs", " || PackedDamaged", ""},
	}},
	{"a whole batch is never torn", [3]mutation{
		{"place.go", "whole && verdict != inOrder", "false"},
		{"place.ts", "if (this.whole && doubt) return;", ""},
		{"PlaceWatch.cs", " || whole && doubt", ""},
	}},
	{"a newer total waits for a whole batch", [3]mutation{
		{"barrier.go", "} else if newer {", "} else if false {"},
		{"barrier.ts", "else if (newer) return barrier;", "else if (newer && older) return barrier;"},
		{"Order.cs", "Shows(state, error) && sightings.Barriers.Holding", "false"},
	}},
	{"a batch waits for no GetMany that is newer", [3]mutation{
		{"objects.go", "ofMany && read.pin != nil", "false"},
		{"client.ts", "pins.get(name)!();", ""},
	}},
	{"a batch waits for no read behind a transaction", [3]mutation{
		{"pin.go", " || p.isUnasked()", ""},
		{"record.ts", " ?? this.unasked.get(name);", ";"},
	}},
	{"calls wait for a watch that GetMany starves", [3]mutation{
		{"place.go", "wasOvertaken && ", "wasOvertaken && false && "},
		{"place.ts", "this.pause = this.pauseCalls();", "{}"},
	}},
	{"a barrier gives way to a cycle", [3]mutation{
		{"barrier.go", "p.since >= b.firstHeld", "false"},
		{"barrier.ts", "barrier.firstHeld = began;", "return true;"},
	}},
	{"updates recover from a backlog", [3]mutation{
		{"updates.go", "r.margin > 0", "r.margin < 0"},
		{"updates.ts", "marginMs > 0", "marginMs < 0"},
		{"Updates.cs", "marginMs > 0", "marginMs < 0"},
	}},
	{"a silent server that answers first is taken back", [3]mutation{
		{"shelf.go", "heard() && c.unshelve(cn)", "false"},
		{"connection.ts", "this.owner.takeBack(this)", "false"},
		{"Connection.cs", "owner.TakeBack(this)", "false"},
	}},
	{"a ping that raised an alarm is repeated", [3]mutation{
		{"pace.go", "return p.lastAlarm.After(t)", "return false"},
		{"watchdog.ts", "this.lastAlarm > time", "time < 0"},
		{"Watchdog.cs", "lastAlarm > time", "time < 0"},
	}},
	{"a slow server is left after a take-back", [3]mutation{
		{"shelf.go", "c.blameSelf(takeBackPause)", "c.blameSelf(9 * takeBackPause)"},
		{"steering.ts", "connection, TAKE_BACK_PAUSE_MS", "connection, 9 * TAKE_BACK_PAUSE_MS"},
		{"Steering.cs", "Rules.TakeBackPauseMs", "9 * Rules.TakeBackPauseMs"},
	}},
	{"a slow server is left by the stable name", [3]mutation{1: {"directory.ts", "id !== current.id);", "id === \"\");"}}},
	{"a slow server is kept if none is quicker", [3]mutation{
		{"steer.go", "c.stayIfSlow()", ""},
		{"steering.ts", "this.stayIfSlow();", "{}"},
		{"Steering.cs", "current.Trust();", ""},
	}},
	{"a silent link is left once another answers", [3]mutation{
		{"shelf.go", "return heard() && cn.resume()", "return cn.resume()"},
		{"link.ts", "this.host.pingOthers(silent)).catch(() => {})", "0).then(() => new Promise(() => {}))"},
	}},
	{"a link outlasts its client's own silence", [3]mutation{
		{"shelf.go", "cn.link.usable() != cn", "true"},
		{"link.ts", "this.host.pingOthers(silent)", "0"},
	}},
	{"an overtaken batch waits for the next", [3]mutation{
		{"place.go", "append([]placeEntry{}, entries...)", "[]placeEntry{}"},
		{"place.ts", "[...entries, ...this.pending!]", "this.pending"},
		{"PlaceWatch.cs", "if (overtaken == 0) pending =", "pending ="},
	}},
	{"a backlog behind an unknown write drains", [3]mutation{
		{"unsettled.go", "case ctx.Value(lateKey{}) != nil:", "case false:"},
		{"retry.ts", "if (next.late)", "if (false)"},
		{"Exchange.cs", "if (Late)", "if (Late && Follows)"},
	}},
	{"a delete ends an ownership", [3]mutation{
		{"own.go", "; s.absent {", "; false {"},
		{"own.ts", "this.taken && !current", "!this.taken && !current"},
		{"../Ownership.cs", "Taken != null && current", "Taken == null && current"},
	}},
	{"an owner that created its object looks at its lock", [3]mutation{
		{"own.go", "versionBefore(created, 0)", "created"},
		{"own.ts", "if (creates) o.version", "if (!creates) o.version"},
		{"../Ownership.cs", "version == null ? Merge", "version != null ? Merge"},
	}},
	{"a denied withdrawal settles nothing", [3]mutation{
		{"unsettled.go", " || errors.Is(err, ErrDenied)", ""},
		{"retry.ts", "error instanceof InvalidError)", "error instanceof InvalidError || isFinal(error))"},
		{"Exchange.cs", "kind == Error.Invalid)", "kind == Error.Denied)"},
	}},
	{"a binary name stays in its place", [3]mutation{
		{},
		{"name.ts", "name.charCodeAt(same) >= 0x80", "name.charCodeAt(same) < 0"},
		{"Requests.cs", "name[i] >= 0x80 &&", "i < 0 &&"},
	}},
	{"Own ends with its lock", [3]mutation{
		{"own.go", "locked, cancel := context.WithDeadline(ctx, o.expires())", "locked, cancel := context.WithCancel(ctx)"},
		{"own.ts", "Math.min(until, o.expires)", "until"},
		{},
	}},
	{"large writes are throttled in an overload", [3]mutation{
		{"throttle.go", "t.until = now.Add(throttleTime)", ""},
		{"connection.ts", "this.throttle.begin(sizeOf(request));", ""},
		{"Connection.cs", "Forget(call, response)", "Forget(call)"},
	}},
	{"writes in doubt are not throttled", [3]mutation{
		{"throttle.go", "!inDoubt && ", ""},
		{"retry.ts", "sizeOf(request), attempts.inDoubt", "sizeOf(request), false"},
		{"Exchange.cs", "request.Size, InDoubt", "request.Size, false"},
	}},
	{"a lookup that hangs holds up no failover", [3]mutation{
		{"steer.go", "brief := round == 0", "brief := round < 0"},
		{"steering.ts", "signal, round === 0 &&", "signal, round < 0 &&"},
		{"Steering.cs", "LookUp(round == 0", "LookUp(round < 0"},
	}},
	{"a region that serves nothing is left", [3]mutation{
		{"pace.go", "p.stranded = true", ""},
		{"watchdog.ts", "this.stranded = true;", ""},
		{"Watchdog.cs", "Stranded = true;", ""},
	}},
	{"a balancer is dialled again beside a late hello", [3]mutation{
		{"lineup.go", "l.again = append(l.again, address)", ""},
		{"lineup.ts", "this.again.push(url)", "{}"},
		{"Lineup.cs", "again.Add(address);", "{ }"},
	}},
	{"the followers of all chains are bounded together", [3]mutation{
		{"uplink.go", "u.following+bytes", "bytes"},
		{"uplink.ts", "this.following + bytes", "bytes"},
		{"Uplink.cs", "following + write.Size", "write.Size"},
	}},
	{"a chained add goes to no server without chains", [3]mutation{
		{"attempt.go", " || a.retry.Chained && cn.maxChain == 0", ""},
		{"attempts.ts", "this.retry!.chained && !maxChain", "false"},
		{"Exchange.cs", " || byOtherId", ""},
	}},
	{"a server from before spaces has none", [3]mutation{
		{"space.go", "cn.maxChain > 0 ||", "cn.maxChain >= 0 ||"},
		{"connection.ts", "this.maxChain > 0 ||", "true ||"},
		{"Connection.cs", "MaxChain == 0 &&", "MaxChain < 0 &&"},
	}},
	{"an expiry is dated by when its answer was made", [3]mutation{
		{"age.go", "now.Add(-age)", "now"},
		{"age.ts", " - Math.max(age, 0)", ""},
		{"Freshest.cs", " - Math.Max(age, 0)", ""},
	}},
	{"no unknown write is forgotten", [3]mutation{
		{"sweep.go", "go c.sweep(u)", "u.remove(u.byAge.Front().Value.(*unknownWrite))"},
		{"unsettled.ts", "this.touch(name)", "this.set(name, undefined)"},
		{"Unsettled.cs", "loop.Start(Sweep)", "Forget(byAge.First.Value.Name)"},
	}},
	{"old unknown puts take no room", [3]mutation{
		{"sweep.go", "u.old.add(name, w.tries.from)", ""},
		{"unsettled.ts", ".add(name, write.attempts.end)", ".forget(name)"},
		{"Unsettled.cs", ".Add(write);", ".Forget(name);"},
	}},
	{"updates that can't be withdrawn take no room", [3]mutation{
		{"sweep.go", "u.discount(w)", "u.remove(w)"},
		{"unsettled.ts", "this.denied.set(name, write);", ""},
		{"Unsettled.cs", "denied[name] = write;", ""},
	}},
	{"short deadlines leave a cut-off region", [3]mutation{
		{"probe.go", "cn.startProbe(string(k.name))", ""},
		{"connection.ts", "++this.shortCalls", "0"},
		{"Watchdog.cs", "++shortCalls", "shortCalls"},
	}},
	{"cancelled calls leave a cut-off region", [3]mutation{
		{"conn.go", "cn.cutShort(id)", ""},
		{"connection.ts", "(this.cutShort(id, call), ", "("},
		{"Exchange.cs", "connection.CutShort(this);", ""},
	}},
	{"the last lookup stands in for a late one", [3]mutation{
		{"steer.go", "named = slices.Clone(c.dir.named)", ""},
		{"steering.ts", "? directory.named :", "? named :"},
		{"Steering.cs", "? name.Latest :", "? named :"},
	}},
	{"a server that was lost is better than none", [3]mutation{
		{"steer.go", "c.dir.andUntried(addresses)", "addresses[0:]"},
		{"steering.ts", "directory.andUntried(urls)", "urls"},
		{"Steering.cs", "directory.AndUntried(addresses)", "addresses"},
	}},
	{"a slow upload outlasts a long pause of its link", [3]mutation{1: {"connection.ts", "await this.owner.reached();", ""}}},
	{"a slow upload outlasts another server's answer", [3]mutation{
		{"watchdog.go", "if patience == 0 {", "if patience >= 0 {"},
		{"connection.ts", "patience > 0 && ", "patience < 0 && "},
		{"Watchdog.cs", "connection.Patience > 0", "connection.Patience < 0"},
	}},
	{"no put before an unknown one is sent again", [3]mutation{
		{"chain.go", " || errors.Is(f.err, errFollowed)", ""},
		{"chain.ts", " && !(result instanceof FollowedError)", ""},
		{"Chain.cs", "Error == FollowedError || ", ""},
	}},
	{"readers of a part share the whole place's state", [3]mutation{
		{"placereads.go", "line.takesGuests = true", "line.takesGuests = false"},
		{"placereads.ts", "line.takesGuests = true", "line.takesGuests = false"},
		{"PlaceReads.cs", "line.TakesGuests = true", "line.TakesGuests = false"},
	}},
	{"a void put undoes no later one", [3]mutation{
		{"unsettled.go", "w.tries = before", ""},
		{"retry.ts", "restoreDoubt();", ""},
		{"Exchange.cs", "if (!InDoubt) request.Retry = earlier.InDoubt;", ""},
	}},
	{"a release behind a put ends in time", [3]mutation{
		{},
		{},
		{"../Ownership.cs", "Time.Within(ended, deadline.Token)", "Time.Within(ended, CancellationToken.None)"},
	}},
	{"an owner that finds a delete orders events", [3]mutation{
		{"own.go", "o.client.record.noteCall(o.name, s, s.asked)", ""},
		{"own.ts", "this.calls.note(state)", "{}"},
		{"../Ownership.cs", "put.Order.Note(put, state);", "{ }"},
	}},
	{"a token is renewed on its connection", [3]mutation{
		{"steer.go", "cn.renewLater()", ""},
		{"steering.ts", "void renewal.keep(", "void Array.of("},
		{"Steering.cs", "Tokens.Keep(connection).Detach();", ""},
	}},
	{"a TLS session is resumed at the next server", [3]mutation{
		{"credentials.go", "= false, o.sessions", "= true, o.sessions"},
		{"socket.node.ts", "sessions.get(client)", "undefined"},
		{},
	}},
}
